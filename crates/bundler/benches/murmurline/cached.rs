//! A host that reads as an executor does, from packed rows in a real cache, which it fills at once when it misses.

use hence_lattice::{Json, Key, Part, Tag, Write};
use hence_memo::Memo;
use hence_runtime::{CallId, DecodedSlot, Found, Host, MemoQuestion, Question, Recalled};

use crate::support::{Memoizer, Memory};

pub struct Cached<'a> {
    pub source: &'a mut Memory,
    pub kept: Memoizer,
}

impl Host for Cached<'_> {
    fn read(&mut self, question: &Question, id: &str) -> Option<(Part<'_>, Option<&DecodedSlot>)> {
        let (name, now) = ((Tag::of(question.family, id), question.family, id), self.kept.reader.frontier());
        self.kept.reader.prefetch_siblings(name.0);
        let hit = self.kept.reader.find(name, now, &question.selector).or_else(|| {
            self.source.read(question, id);
            let key = Key { family: question.family, id: id.into() };
            self.kept.fill(&key, &self.source.values[&(key.family, key.id.clone())].0);
            self.kept.reader.find(name, now, &question.selector)
        });
        Some((self.kept.reader.part(hit?, &question.selector), None))
    }

    fn read_batch(&mut self, question: &Question, ids: &[&str], found: &mut Found) {
        let (reader, mut tags) = (&mut self.kept.reader, [Tag(0); hence_runtime::BATCH]);
        tags.iter_mut().zip(ids).for_each(|(tag, id)| *tag = Tag::of(question.family, id));
        reader.prefetch(&tags[..ids.len()]);
        for (at, (tag, id)) in tags.into_iter().zip(ids).enumerate() {
            if let Some(hit) = reader.find((tag, question.family, id), reader.frontier(), &question.selector)
            {
                found(at, reader.part(hit, &question.selector), None);
            }
        }
    }

    fn recall(&mut self, question: MemoQuestion, arguments: &[&str], found: &mut Recalled) {
        self.kept.recall(question, arguments, found);
    }

    fn remember(&mut self, question: MemoQuestion, memo: Memo) {
        self.kept.remember(question, memo);
    }

    fn mark(&self, _: CallId) -> u32 {
        0
    }

    fn write(&mut self, _: CallId, _: Write) -> Result<(), String> {
        Ok(())
    }

    fn call(&mut self, _: CallId, _: &str, _: Json, _: Option<&str>) -> Result<CallId, String> {
        Err("this host runs no callees".into())
    }

    fn now(&self, call: CallId) -> u64 {
        self.source.now(call)
    }

    fn random(&mut self) -> u64 {
        self.source.random()
    }

    fn log(&mut self, _: CallId, _: &str, _: &str) {}
}
