//! Four readers of JSON must agree: the gateway's check, the runtime's own decoder and encoder,
//! QuickJS's `JSON`, and `serde_json`.

use std::cell::RefCell;
use std::time::Duration;

use hence_lattice::{Json, Op, Part, Write};
use hence_runtime::{CallId, DecodedSlot, Host, Limits, Question, Runtime, Step};
use hence_wire::message::invoke::{Bundle, Outcome};

const APP: &str = "
    import { mutation, query, register } from 'hence';
    const values = register('values');
    export const reference = query((ctx, text) => JSON.stringify(JSON.parse(text)));
    export const echo = query((ctx, value) => value);
    export const stored = mutation((ctx, value) => (values.put(ctx, '', value), values.get(ctx, '')));
";

thread_local! {
    // One for all inputs, as it is for all calls: what it has learnt of shapes is part of the test.
    static RUNTIME: RefCell<Runtime> = {
        let limits = Limits { cpu: Duration::from_secs(60), ..Limits::default() };
        Runtime::load("app", &Bundle::of(APP.to_owned()), limits).expect("it loads").into()
    };
}

pub fn run(input: &[u8]) {
    // An empty body stands for `{}`.
    let Some(text) = str::from_utf8(input).ok().filter(|text| !text.is_empty()) else { return };
    let expected = call("reference", &serde_json::Value::from(text).to_string());
    let expected = expected.map(|quoted| serde_json::from_str::<String>(&quoted).expect("it is a string"));
    let echoed = call("echo", text);
    if !hence_gateway::fuzz::takes_arguments(text) {
        return assert!(expected.is_none() || text.matches(['[', '{']).count() > 512, "refused: {text}");
    }
    let expected = expected.expect("the gateway takes only JSON");
    assert_eq!(echoed.as_deref(), Some(&*expected));
    assert_eq!(call("stored", text).as_deref(), Some(&*expected));
    if let Ok(value) = serde_json::from_str(text) {
        assert!(alike(&value, &serde_json::from_str(&expected).unwrap_or(value.clone())), "{text}");
    }
}

/// But for numbers, which `serde_json` keeps in 64 bits and does not always round to the nearest.
fn alike(a: &serde_json::Value, b: &serde_json::Value) -> bool {
    use serde_json::Value::{Array, Number, Object};
    match (a, b) {
        (Number(a), Number(b)) => {
            a.as_f64().zip(b.as_f64()).is_some_and(|(a, b)| (a - b).abs() <= a.abs() * 1e-14 + 1e-300)
        }
        (Array(a), Array(b)) => a.len() == b.len() && a.iter().zip(b).all(|(a, b)| alike(a, b)),
        (Object(a), Object(b)) => {
            a.len() == b.len() && a.iter().all(|(key, a)| b.get(key).is_some_and(|b| alike(a, b)))
        }
        _ => a == b,
    }
}

/// `None` if it threw.
fn call(function: &str, arguments: &str) -> Option<Json> {
    let mut host = OneRegister(None, DecodedSlot::default());
    match RUNTIME.with_borrow_mut(|runtime| runtime.start(0, function, arguments, &mut host)) {
        Step::Done(Outcome::Returned(json)) => Some(json),
        Step::Done(Outcome::Threw(_)) => None,
        step => panic!("{function} did not finish: {step:?}"),
    }
}

struct OneRegister(Option<Json>, DecodedSlot);

impl Host for OneRegister {
    fn read(&mut self, _: &Question, _: &str) -> Option<(Part<'_>, Option<&DecodedSlot>)> {
        Some((self.0.as_deref().map_or(Part::Absent, Part::Json), Some(&self.1)))
    }

    fn mark(&self, _: CallId) -> u32 {
        0
    }

    fn write(&mut self, _: CallId, write: Write) -> Result<(), String> {
        let Op::Assign(json) = write.op else { return Err("there is only a register".into()) };
        self.0 = json;
        Ok(())
    }

    fn call(&mut self, _: CallId, _: &str, _: Json, _: Option<&str>) -> Result<CallId, String> {
        Err("there are no callees".into())
    }

    fn now(&self, _: CallId) -> u64 {
        0
    }

    fn random(&mut self) -> u64 {
        0
    }

    fn log(&mut self, _: CallId, _: &str, _: &str) {}
}
