//! The shapes of objects that an app keeps making, each with its keys already written as JSON.
//!
//! Knowing a shape also makes its objects cheaper to build. QuickJS adds one property at a time, and
//! shares the shape after each step only if some live object has it. Otherwise it makes that shape,
//! and throws it away at the next step. So this keeps every step alive.

use wire::Table;

use crate::quickjs::{Attempt, Fields, Js, ShapeId, Vm};

const MOST_SHAPES: usize = 512;
/// An object with more properties is probably a dictionary, whose shape will not come again.
const MOST_KEYS: usize = 24;
const LONGEST_KEY: usize = 64;

/// For each property, what precedes its value: `,"name":`.
pub type Labels = std::rc::Rc<[Box<[u8]>]>;

#[derive(Default)]
pub struct Shapes(Table<ShapeId, Labels>);

impl Shapes {
    /// `None` if the object has more than plain values under string keys in the order they were added.
    #[inline]
    pub fn labels(&mut self, vm: &Vm, fields: Fields) -> Attempt<Option<Labels>> {
        match self.0.get(&fields.shape()) {
            Some(labels) => Ok(Some(labels.clone())),
            None => self.learn(vm, fields),
        }
    }

    /// Takes note of an object that has just been built.
    #[inline]
    pub fn notice(&mut self, vm: &Vm, fields: Fields) -> Attempt<()> {
        if self.has_room_for(fields) && !self.0.contains_key(&fields.shape()) {
            self.learn(vm, fields)?;
        }
        Ok(())
    }

    fn has_room_for(&self, fields: Fields) -> bool {
        self.0.len() < MOST_SHAPES && fields.len() <= MOST_KEYS
    }

    fn learn(&mut self, vm: &Vm, fields: Fields) -> Attempt<Option<Labels>> {
        let (mut names, mut labels) = (Vec::new(), Vec::new());
        for index in 0..fields.len() {
            let Some(key) = fields.key(index) else { return Ok(None) };
            let name = vm.key_value(key)?;
            let Some(text) = vm.text(name.get())? else { return Ok(None) };
            // Keys that are array indexes go first, whenever they were added.
            if text == "toJSON" || (text.len() <= 10 && text.bytes().all(|byte| byte.is_ascii_digit())) {
                return Ok(None);
            }
            let mut label = vec![b','];
            super::encode::quote(&mut label, text.as_bytes());
            label.push(b':');
            labels.push(label.into_boxed_slice());
            names.push(name);
        }
        let labels = Labels::from(labels);
        let short = labels.iter().all(|label| label.len() <= LONGEST_KEY);
        if short && self.has_room_for(fields) && fields.pin_shape() {
            self.0.insert(fields.shape(), labels.clone());
            let model = vm.object()?;
            for (index, name) in names.iter().enumerate() {
                vm.define(model.get(), &vm.atom_of(name.get())?, Js::NULL, fields.is_writable(index))?;
                vm.plain_fields(model.get()).map(Fields::pin_shape);
            }
        }
        Ok(Some(labels))
    }
}
