//! The reads that an index makes and an app cannot: under only some of the call's writes, or with a value left as JSON.
//!
//! A page is several reads with waits between them. All take the number of writes from its start, so that they agree.

use hence_lattice::{Family, Selector};

use super::index_at;
use crate::Question;
use crate::api::memo;
use crate::api::read::{self, Method};
use crate::api::web::Arguments;
use crate::quickjs::{Attempt, Js};

/// Takes a `ctx`.
pub fn writes_so_far(arguments: &Arguments) -> Attempt<Js> {
    let call = arguments.engine.call_of(arguments.get(0))?;
    memo::mark(arguments.engine, call).map(|mark| Js::number(mark.into()))
}

/// Takes a `ctx`, an index, a number of writes, an `in` and the options of a set's `members`.
pub fn members(arguments: &Arguments) -> Attempt<Js> {
    begin(arguments, index_at(arguments, 1)?.entries, Method::Page)
}

/// Takes a `ctx`, an index, a number of writes, and either a register's ids or a map's id and field.
pub fn values(arguments: &Arguments) -> Attempt<Js> {
    let index = index_at(arguments, 1)?;
    begin(arguments, index.source, if index.is_map() { Method::Element } else { Method::GetMany })
}

fn begin(arguments: &Arguments, family: Family, method: Method) -> Attempt<Js> {
    let (engine, mark) = (arguments.engine, arguments.get(2).as_number().unwrap_or_default() as u32);
    let selector = read::selector_for(&engine.vm, family, method, arguments.get(4))?;
    let question = Question { call: engine.call_of(arguments.get(0))?, mark, family, selector };
    read::ask(engine, question, method, arguments.get(3))
}

/// Takes a `ctx`, an index and an id. Promises a register's JSON. Of a map it reads next to nothing, which tells the key's date.
pub fn text(arguments: &Arguments) -> Attempt<Js> {
    let (engine, index) = (arguments.engine, index_at(arguments, 1)?);
    let selector = if index.is_map() { Selector::Element("".into()) } else { Selector::Whole };
    let question =
        Question { call: engine.call_of(arguments.get(0))?, mark: 0, family: index.source, selector };
    read::ask_for_text(engine, question, arguments.get(2))
}
