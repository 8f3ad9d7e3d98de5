use std::collections::BTreeSet;
use std::sync::{Arc, LazyLock};

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::{Adds, Count, Effect, Elements, Feed, Json, Kind, Life, Op, Order, Origin, Text, Versions};

/// Which part of a key a read wants.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Selector {
    /// A register, versions, counter or max.
    Whole,
    /// One member of a set or field of a map.
    Element(Text),
    /// Of a set or a feed.
    Size,
    /// Members or fields in order.
    Page { after: Option<Text>, limit: u32 },
    /// A feed's first entries in an order.
    Newest(u32, Order),
    /// Members or fields in reverse order.
    PageDown { before: Option<Text>, limit: u32 },
}

impl Selector {
    /// How long a page it asks for, in either direction.
    pub fn page_length(&self) -> Option<u32> {
        if let Selector::Page { limit, .. } | Selector::PageDown { limit, .. } = self {
            Some(*limit)
        } else {
            None
        }
    }

    /// How many of a feed's entries it asks for, and in which order.
    pub fn depth(&self) -> (u32, Order) {
        if let Selector::Newest(limit, order) = *self { (limit, order) } else { (0, Order::Appended) }
    }

    /// Makes a page longer.
    pub fn lengthened(mut self, more: usize) -> Selector {
        if let Selector::Page { limit, .. } | Selector::PageDown { limit, .. } = &mut self {
            *limit = limit.saturating_add(more as u32);
        }
        self
    }

    /// The member or field that it asks for, or next to which its page begins.
    pub fn name(&self) -> Option<&Text> {
        match self {
            Selector::Element(name) => Some(name),
            Selector::Page { after: name, .. } | Selector::PageDown { before: name, .. } => name.as_ref(),
            _ => None,
        }
    }

    /// Whether its page would come to this name, if it were long enough.
    fn leads_to(&self, name: &Text) -> bool {
        let is_down = matches!(self, Selector::PageDown { .. });
        self.name().is_none_or(|start| if is_down { name < start } else { name > start })
    }

    /// What must be known of a value so that it still answers this after `ops` are applied to it.
    pub fn before<'a>(&self, ops: impl Iterator<Item = &'a Op>) -> Vec<Selector> {
        match self {
            Selector::Size => {
                ops.filter_map(Op::element).cloned().map(Selector::Element).chain([Selector::Size]).collect()
            }
            Selector::Page { .. } | Selector::PageDown { .. } => {
                let removes = ops.filter(|op| !matches!(op, Op::Insert(_) | Op::AssignField(_, Some(_))));
                let removed = removes.filter_map(Op::element).filter(|name| self.leads_to(name));
                vec![self.clone().lengthened(BTreeSet::from_iter(removed).len())]
            }
            // Around a deploy that changes a feed's order, any entry may come to the top.
            Selector::Newest(_, order) => match ops.filter_map(Op::as_append).all(|it| it.order == *order) {
                true => vec![self.clone()],
                false => vec![Selector::Newest(u32::MAX, Order::Appended)],
            },
            _ => vec![self.clone()],
        }
    }
}

/// A key's value in one view, or the part of it that has been read.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Value {
    Register(Option<Json>),
    Versions(Versions),
    Counter(Count),
    Max(Option<f64>),
    Set(#[serde(deserialize_with = "members")] Arc<Elements<Adds>>),
    Map(Arc<Elements<Json>>),
    Feed(Box<Feed>),
    /// One of the others, with a life that is not [undated](Life::is_undated). It is kept past its date.
    Dated(Box<(Value, Life)>),
}

static NO_MEMBERS: LazyLock<Arc<Elements<Adds>>> = LazyLock::new(|| Arc::new(Elements::all([])));
static NO_FIELDS: LazyLock<Arc<Elements<Json>>> = LazyLock::new(|| Arc::new(Elements::all([])));

/// Most sets that are read are empty, and those share one allocation.
fn members<'de, D: serde::Deserializer<'de>>(deserializer: D) -> Result<Arc<Elements<Adds>>, D::Error> {
    let set = Elements::deserialize(deserializer)?;
    let is_empty = set.known().is_none() && set.size() == Some(0) && set.count_held() == 0;
    Ok(if is_empty { NO_MEMBERS.clone() } else { Arc::new(set) })
}

impl Value {
    /// The value of a key that was never written.
    pub fn empty(kind: Kind) -> Value {
        match kind {
            Kind::Register => Value::Register(None),
            Kind::Versions => Value::Versions(Versions::default()),
            Kind::Counter => Value::Counter(Count::default()),
            Kind::Max => Value::Max(None),
            Kind::Set => Value::Set(NO_MEMBERS.clone()),
            Kind::Map => Value::Map(NO_FIELDS.clone()),
            Kind::Feed => Value::Feed(Box::default()),
        }
    }

    /// The same contents, with this life in place of any that they had.
    pub fn with_life(self, life: Life) -> Value {
        let contents = self.into_contents();
        if life.is_undated() { contents } else { Value::Dated(Box::new((contents, life))) }
    }

    #[inline]
    pub fn life(&self) -> Life {
        if let Value::Dated(dated) = self { dated.1 } else { Life::default() }
    }

    /// What it holds, whatever its date.
    #[inline]
    pub fn contents(&self) -> &Value {
        if let Value::Dated(dated) = self { &dated.0 } else { self }
    }

    pub fn contents_mut(&mut self) -> &mut Value {
        if let Value::Dated(dated) = self { &mut dated.0 } else { self }
    }

    pub fn into_contents(self) -> Value {
        if let Value::Dated(dated) = self { dated.0 } else { self }
    }

    /// What a reader finds in it at this time.
    pub fn at(self, now: hence_causal::Time) -> Value {
        let (is_over, mut contents) = (self.life().is_over(now), self.into_contents());
        if is_over {
            contents.clear();
        }
        contents
    }

    /// Whether it is known to hold nothing, whatever its date.
    pub fn is_known_empty(&self) -> bool {
        match self {
            Value::Set(set) => set.size() == Some(0),
            Value::Map(map) => map.size() == Some(0),
            Value::Feed(feed) => feed.size() == 0,
            Value::Register(held) => held.is_none(),
            Value::Versions(versions) => versions.values().next().is_none(),
            Value::Counter(count) => *count == Count::default(),
            Value::Max(held) => held.is_none(),
            Value::Dated(dated) => dated.0.is_known_empty(),
        }
    }

    /// The same value, in less memory if it can be. Most collections that are read are empty, and
    /// those can all be one.
    pub fn compacted(self) -> Value {
        match &self {
            Value::Set(set) if set.size() == Some(0) => Value::empty(Kind::Set),
            Value::Map(map) if map.size() == Some(0) => Value::empty(Kind::Map),
            _ => self,
        }
    }

    /// Starts loading what it points to.
    #[inline]
    pub fn prefetch(&self) {
        match self {
            Value::Register(Some(json)) => crate::prefetch::<str>(json),
            Value::Feed(feed) => crate::prefetch::<Feed>(feed),
            _ => {}
        }
    }

    /// Folds in the next op by stamp. One of another kind changes nothing, on every replica alike.
    pub fn apply(&mut self, op: &Op, origin: &Origin) {
        match (self, op) {
            (value @ Value::Dated(_), _) | (value, Op::Expire(_) | Op::Date(_)) => {
                value.apply_dated(&[(op, origin)])
            }
            (value, Op::Clear) => value.clear(),
            (Value::Register(held), Op::Assign(value)) => held.clone_from(value),
            (Value::Versions(versions), Op::Revise(value) | Op::ReviseSeen(value, _)) => {
                versions.revise(value, op, origin)
            }
            (Value::Counter(count), Op::Add(amount)) => *count += *amount,
            (Value::Max(held), Op::Raise(number)) if held.is_none_or(|held| *number > held) => {
                *held = Some(*number);
            }
            (set @ Value::Set(_), _) => set.apply_all([(op, origin)]),
            (Value::Map(map), Op::AssignField(field, value)) => {
                Arc::make_mut(map).update(field, |_| value.clone())
            }
            (Value::Feed(feed), _) => op.as_append().into_iter().for_each(|append| feed.append(append)),
            _ => {}
        }
    }

    /// Afterwards all of it is known, however little was before.
    fn clear(&mut self) {
        match self {
            Value::Register(held) => *held = None,
            Value::Versions(versions) => *versions = Versions::default(),
            Value::Counter(count) => *count = Count::default(),
            Value::Max(held) => *held = None,
            Value::Set(set) => *set = NO_MEMBERS.clone(),
            Value::Map(map) => *map = NO_FIELDS.clone(),
            Value::Feed(feed) => feed.clear(),
            Value::Dated(dated) => dated.0.clear(),
        }
    }

    /// Folds in those of the next ops that its life lets through.
    fn apply_dated(&mut self, ops: &[(&Op, &Origin)]) {
        let (mut life, mut kept) = (self.life(), SmallVec::<[_; 2]>::new());
        let mut contents = std::mem::replace(self, Value::Max(None)).into_contents();
        for &(op, origin) in ops {
            let effect = life.take(op, origin);
            if effect == Effect::Restarts {
                kept.clear();
                contents.clear();
            }
            if effect != Effect::None && op.changes_contents() {
                kept.push((op, origin));
            }
        }
        contents.apply_undated(kept);
        *self = contents.with_life(life);
    }

    /// Folds in the next ops.
    pub fn apply_all<'a>(&mut self, ops: impl IntoIterator<Item = (&'a Op, &'a Origin)>) {
        let mut ops = ops.into_iter().peekable();
        if !matches!(self, Value::Dated(_)) {
            self.apply_undated(std::iter::from_fn(|| ops.next_if(|(op, _)| op.date().is_none())));
        }
        if ops.peek().is_some() {
            self.apply_dated(&SmallVec::<[_; 2]>::from_iter(ops));
        }
    }

    /// A member may have any number of inserts, so it is unpacked once for all of its ops.
    fn apply_undated<'a>(&mut self, ops: impl IntoIterator<Item = (&'a Op, &'a Origin)>) {
        let Value::Set(set) = self else {
            return ops.into_iter().for_each(|(op, origin)| self.apply(op, origin));
        };
        let mut by_member = SmallVec::<[_; 2]>::new();
        for (op, origin) in ops {
            match op {
                Op::Insert(member) | Op::Remove(member) | Op::RemoveSeen(member, _) => {
                    by_member.push((member, op, origin))
                }
                Op::Clear => {
                    by_member.clear();
                    *set = NO_MEMBERS.clone();
                }
                _ => {}
            }
        }
        by_member.sort_by_key(|&(member, ..)| member);
        for ops in by_member.chunk_by(|a, b| a.0 == b.0) {
            Arc::make_mut(set).update(ops[0].0, |adds| {
                let mut adds = adds.unwrap_or_default();
                ops.iter().for_each(|(_, op, origin)| adds.apply(op, origin));
                (!adds.is_empty()).then_some(adds)
            });
        }
    }

    /// Whether enough of the value is here to answer `selector`.
    #[inline]
    pub fn answers(&self, selector: &Selector) -> bool {
        fn elements<T>(elements: &Elements<T>, selector: &Selector) -> bool {
            match selector {
                Selector::Element(name) => elements.knows(name),
                Selector::Page { after, limit } => elements.knows_page(after.as_deref(), *limit),
                Selector::PageDown { before, limit } => elements.knows_page_down(before.as_deref(), *limit),
                _ => elements.size().is_some(),
            }
        }
        match (self.contents(), selector) {
            (Value::Set(set), _) => elements(set, selector),
            (Value::Map(map), _) => elements(map, selector),
            (Value::Feed(feed), Selector::Newest(limit, order)) => feed.window().knows(*limit, *order),
            _ => true,
        }
    }

    /// The least of a whole value that a store may send for `selector`. Tests stand in for stores with it.
    pub fn least(&self, selector: &Selector) -> Value {
        match self {
            Value::Set(set) => Value::Set(set.least(selector).into()),
            Value::Map(map) => Value::Map(map.least(selector).into()),
            Value::Feed(feed) => {
                let (limit, order) = selector.depth();
                Value::Feed(feed.least(limit, order).into())
            }
            Value::Dated(dated) => dated.0.least(selector).with_life(dated.1),
            _ => self.clone(),
        }
    }

    /// What to read next, if it does not answer `selector`. A page goes on from the end of what is known.
    pub fn rest_of(&self, selector: &Selector) -> Selector {
        if let Selector::PageDown { before, limit } = selector {
            let start = match self.contents() {
                Value::Set(set) => set.known_down_to(before.as_deref()),
                Value::Map(map) => map.known_down_to(before.as_deref()),
                _ => None,
            };
            return Selector::PageDown { before: start.or(before.as_ref()).cloned(), limit: *limit };
        }
        let Selector::Page { after, limit } = selector else { return selector.clone() };
        let end = match self.contents() {
            Value::Set(set) => set.first_unknown(after.as_deref()),
            Value::Map(map) => map.first_unknown(after.as_deref()),
            _ => None,
        };
        match end.map(|end| (end, end.strip_suffix('\0'))) {
            Some((_, Some(last))) => Selector::Page { after: Some(last.into()), limit: *limit },
            // No page begins at this name, as none comes just before it.
            Some((end, None)) => Selector::Element(end.clone()),
            None => selector.clone(),
        }
    }

    /// Adds what another read of the same key, in the same view, found.
    pub fn absorb(&mut self, other: Value) {
        match (self, other) {
            (Value::Set(set), Value::Set(other)) => Arc::make_mut(set).absorb(Arc::unwrap_or_clone(other)),
            (Value::Map(map), Value::Map(other)) => Arc::make_mut(map).absorb(Arc::unwrap_or_clone(other)),
            (Value::Feed(feed), Value::Feed(other)) => feed.absorb(*other),
            (Value::Dated(own), other) if own.1.until() == other.life().until() => {
                own.0.absorb(other.into_contents())
            }
            (own, Value::Dated(other)) if own.life().until() == other.1.until() => own.absorb(other.0),
            // One is from a store that has dropped the key, long after its date.
            (own @ Value::Dated(_), other) | (own, other @ Value::Dated(_)) => *own = other,
            _ => {}
        }
    }

    /// Roughly the bytes that it holds on the heap.
    pub fn weight(&self) -> usize {
        let json = |json: &Json| 32 + json.len();
        match self {
            Value::Register(value) => value.as_ref().map_or(0, json),
            Value::Versions(versions) => versions.values().map(json).sum(),
            Value::Counter(_) | Value::Max(_) => 0,
            Value::Set(set) => set.weight(),
            Value::Map(map) => map.weight(),
            Value::Feed(feed) => feed.weight(),
            Value::Dated(dated) => size_of_val(&**dated) + dated.0.weight(),
        }
    }
}
