//! Reads. One that hits is answered with a promise that is already fulfilled. One that misses is
//! put aside with what it has found so far, and the host is asked again when the call is resumed.

use lattice::{Family, Kind, Selector, Text, Value};
use smallvec::SmallVec;

use crate::engine::Engine;
use crate::quickjs::{Attempt, Js, Ref};
use crate::{CallId, Host, Memo};

/// Roughly what the host spends on a key that it is fetching.
const BYTES_A_MISS: usize = 128;
/// Of one read's ids.
const READ_AHEAD: usize = 64;

#[derive(Clone, Copy)]
pub enum Method {
    Get,
    GetMany,
    Element,
    ElementOfMany,
    Size,
    Page,
    Newest,
}

/// What is asked of each of a read's ids.
struct Question {
    call: CallId,
    mark: u32,
    family: Family,
    selector: Selector,
}

pub struct Waiting {
    question: Question,
    /// An array of the answers so far, if many ids were asked for.
    answers: Option<Js>,
    /// Each with its place among the answers.
    missing: Vec<(u32, Text)>,
    resolve: Js,
}

impl Engine {
    #[inline]
    pub(super) fn read(
        &self,
        call: CallId,
        family: Family,
        method: Method,
        ids: Ref,
        part: Ref,
    ) -> Attempt<Js> {
        let selector = self.selector(family, method, part)?;
        let question = Question { call, mark: self.with_host(|host| Ok(host.mark(call)))?, family, selector };
        let mut missing = Vec::new();
        let mut index = 0;
        let mut ask = |id: &str| {
            let answer = self.with_host(|host| self.ask(host, &question, id))?;
            if answer.is_none() {
                missing.push((index, Text::from(id)));
                self.vm.charge(miss_weight(id, &question.selector))?;
            }
            index += 1;
            Ok(answer.unwrap_or(Js::UNDEFINED))
        };
        let many = matches!(method, Method::GetMany | Method::ElementOfMany);
        let answer = if many {
            self.read_ahead(family, ids)?;
            let mut answers = self.vm.array();
            self.for_each_id(ids, |id| ask(id).map(|answer| answers.push(answer)))?;
            answers.finish()?
        } else {
            ask(&self.name("an id", ids)?)?
        };
        if missing.is_empty() {
            return self.vm.fulfilled(answer);
        }
        let (promise, resolvers) = self.vm.promise()?;
        let waiting =
            Waiting { question, answers: many.then_some(answer), missing, resolve: resolvers.resolve };
        self.waits.borrow_mut().reads.push(waiting);
        Ok(promise)
    }

    fn read_ahead(&self, family: Family, ids: Ref) -> Attempt<()> {
        let ids = ids.elements().unwrap_or_default().iter().take(READ_AHEAD);
        let ids: SmallVec<[_; READ_AHEAD]> = ids.filter_map(|id| id.as_ascii()).collect();
        self.with_host(|host| {
            host.read_ahead(family, &ids);
            Ok(())
        })
    }

    pub fn retry_reads(&self) -> Attempt<()> {
        let reads = std::mem::take(&mut self.waits.borrow_mut().reads);
        for mut read in reads {
            match self.retry(&mut read)? {
                Some(answer) => drop(self.vm.call(read.resolve.get(), Ref::UNDEFINED, &[answer.get()])?),
                None => self.waits.borrow_mut().reads.push(read),
            }
        }
        Ok(())
    }

    fn retry(&self, read: &mut Waiting) -> Attempt<Option<Js>> {
        for (index, id) in std::mem::take(&mut read.missing) {
            let Some(answer) = self.with_host(|host| self.ask(host, &read.question, &id))? else {
                read.missing.push((index, id));
                continue;
            };
            self.vm.refund(miss_weight(&id, &read.question.selector));
            match &read.answers {
                Some(answers) => self.vm.set_element(answers.get(), index, answer)?,
                None => return Ok(Some(answer)),
            }
        }
        Ok(read.answers.take_if(|_| read.missing.is_empty()))
    }

    #[inline]
    fn selector(&self, family: Family, method: Method, part: Ref) -> Attempt<Selector> {
        let limit = |limit: Ref| self.limit("limit", limit).map(|limit| limit.try_into().unwrap_or(u32::MAX));
        Ok(match method {
            Method::Get | Method::GetMany => Selector::Whole,
            Method::Element | Method::ElementOfMany => {
                let what = if family.kind() == Kind::Set { "a member" } else { "a field" };
                Selector::Element(self.name(what, part)?.into())
            }
            Method::Size => Selector::Size,
            Method::Newest => Selector::Newest(limit(part)?),
            Method::Page => {
                let after = self.option(part, "after")?;
                let after =
                    (!after.get().is_nullish()).then(|| self.name("after", after.get())).transpose()?;
                Selector::Page {
                    after: after.map(Text::from),
                    limit: limit(self.option(part, "limit")?.get())?,
                }
            }
        })
    }

    #[inline]
    fn ask(&self, host: &mut dyn Host, question: &Question, id: &str) -> Attempt<Option<Js>> {
        let Question { call, mark, family, ref selector } = *question;
        let found = host.read(call, mark, family, id, selector);
        found.map(|(value, memo)| self.answer(value, memo, selector)).transpose()
    }

    #[inline]
    fn answer(&self, value: &Value, memo: Option<&Memo>, selector: &Selector) -> Attempt<Js> {
        debug_assert!(value.answers(selector));
        let vm = &self.vm;
        let decode = |json: &lattice::Json| self.codec.decode_frozen(vm, json);
        match (value, selector) {
            (Value::Register(None) | Value::Max(None), _) => Ok(Js::UNDEFINED),
            (Value::Register(Some(json)), _) => self.decode_one(json, memo),
            (Value::Counter(count), _) => Ok(Js::number(count.to_number())),
            (Value::Max(Some(number)), _) => Ok(Js::number(*number)),
            (Value::Versions(versions), _) => self.decode_list(versions.values().map(|json| &**json), memo),
            (Value::Feed(feed), Selector::Newest(limit)) => self.decode_list(feed.newest(*limit), memo),
            (Value::Feed(feed), _) => Ok(Js::number(feed.size() as f64)),
            (Value::Set(set), Selector::Element(member)) => Ok(Js::boolean(set.get(member).is_some())),
            (Value::Set(set), Selector::Page { after, limit }) => {
                vm.array_of(set.page(after.as_deref(), *limit).map(|(member, _)| vm.string(member)))
            }
            (Value::Set(set), _) => {
                Ok(Js::number(set.size().expect("the value answers the selector") as f64))
            }
            (Value::Map(map), Selector::Element(field)) => map.get(field).map_or(Ok(Js::UNDEFINED), decode),
            (Value::Map(map), Selector::Page { after, limit }) => vm.array_of(
                map.page(after.as_deref(), *limit)
                    .map(|(field, json)| vm.array_of([Ok(vm.string(field)?), decode(json)])),
            ),
            (Value::Map(_), _) => unreachable!("a map is read by field or by page"),
        }
    }
}

fn miss_weight(id: &str, selector: &Selector) -> usize {
    let element = if let Selector::Element(name) = selector { name.len() } else { 0 };
    BYTES_A_MISS + 2 * (id.len() + element)
}
