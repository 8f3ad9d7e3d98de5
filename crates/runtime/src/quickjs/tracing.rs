//! Traced numbers: those of which it is known whether JavaScript has looked at them. See `engine/extras.h`.

use rquickjs_sys as sys;

use super::{Js, Ref, Vm};

unsafe extern "C" {
    safe fn hence_swap_inspected(traces: u64) -> u64;
}

/// A trace is kept in the top byte of a float's tag, of which QuickJS reads only the low half.
pub(super) const SHIFT: u32 = 56;

/// Tells a traced number from the others of its run. It is from 1 to 63.
#[derive(Clone, Copy)]
pub struct Trace(u8);

impl Trace {
    /// `None` if there are not so many.
    #[inline]
    pub fn new(index: u32) -> Option<Trace> {
        (index < u64::BITS - 1).then(|| Trace(index as u8 + 1))
    }

    pub fn index(self) -> u32 {
        u32::from(self.0) - 1
    }
}

/// The traces of the numbers whose values have been read.
#[derive(Clone, Copy, Default)]
pub struct Inspected(u64);

impl Inspected {
    pub fn contains(self, trace: Trace) -> bool {
        self.0 >> trace.0 & 1 != 0
    }
}

impl Js {
    #[inline]
    pub fn traced(number: f64, trace: Trace) -> Js {
        Js::immediate(i64::from(trace.0) << SHIFT | i64::from(sys::JS_TAG_FLOAT64), number.to_bits())
    }
}

impl Ref<'_> {
    /// The value of a float, which counts as inspecting it.
    #[inline]
    pub fn inspect_float(self) -> f64 {
        let (number, trace) = self.float_to_copy();
        if let Some(Trace(bit)) = trace {
            hence_swap_inspected(hence_swap_inspected(0) | 1 << bit);
        }
        number
    }

    /// The value of a float, and its trace. Whoever asks this must account for where a traced value goes.
    #[inline]
    pub fn float_to_copy(self) -> (f64, Option<Trace>) {
        let sys::JSValue { u, tag } = self.raw();
        debug_assert_eq!(tag as i32, sys::JS_TAG_FLOAT64);
        // SAFETY: any bits are a float.
        (unsafe { u.float64 }, Some(Trace((tag >> SHIFT) as u8)).filter(|trace| trace.0 != 0))
    }
}

impl Vm {
    /// Does `work`, and adds the traced numbers that it inspects to `inspected`, and to no outer one.
    #[inline]
    pub fn noting_inspections<T>(&self, inspected: &mut Inspected, work: impl FnOnce() -> T) -> T {
        let outer = hence_swap_inspected(inspected.0);
        let result = work();
        inspected.0 = hence_swap_inspected(outer);
        result
    }
}
