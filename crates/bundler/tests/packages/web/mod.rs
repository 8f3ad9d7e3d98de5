//! The web's globals, and jose, uuid, nanoid and zod on top of them, give Node's answers to random inputs.

use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::Duration;

use hence_runtime::Limits;
use serde_json::{Value, json};

use crate::support::App;

fn folder() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/packages/web")
}

fn node(arguments: &[&str], input: &str) -> Vec<Value> {
    let mut command = Command::new("node");
    // Once it is optimized, Node 20's `URL.canParse` refuses accented letters.
    command
        .arg("--no-opt")
        .arg(folder().join("node.js"))
        .args(arguments)
        .stdin(Stdio::piped())
        .stdout(Stdio::piped());
    let mut node = command.spawn().unwrap();
    node.stdin.take().unwrap().write_all(input.as_bytes()).unwrap();
    serde_json::from_slice(&node.wait_with_output().unwrap().stdout).unwrap()
}

fn call(app: &mut App, function: &str, arguments: &Value) -> Vec<Value> {
    let answer = app.call(function, &arguments.to_string());
    serde_json::from_str(&answer).expect(&answer)
}

#[test]
fn the_webs_globals_give_nodes_answers() {
    let (bundle, _) = hence_bundler::bundle(&folder()).unwrap();
    let mut app = App::load(&bundle, Limits { cpu: Duration::from_secs(300), ..Limits::default() });
    let mut differences = Vec::new();
    for case in node(&[&std::env::var("SEED").unwrap_or("1".into())], "") {
        let (name, inputs) = (&case["name"], &case["inputs"]);
        let answers = call(&mut app, "answer", &json!({ "name": name, "inputs": inputs }));
        assert_eq!(answers.len(), inputs.as_array().unwrap().len());
        for (at, answer) in answers.iter().enumerate().filter(|(at, it)| **it != case["answers"][at]) {
            differences
                .push(format!("{name} {}\n  here {answer}\n  Node {}", inputs[at], case["answers"][at]));
        }
        if name == "jose" {
            let issued_here = json!({ "name": name, "inputs": call(&mut app, "issue", inputs) });
            let verdicts = node(&[], &issued_here.to_string());
            assert!(
                verdicts.iter().chain(&answers).all(|it| it[0]["sub"] == "zoë"),
                "{verdicts:?} {answers:?}"
            );
            assert_eq!(call(&mut app, "answer", &issued_here), verdicts);
        }
    }
    assert!(differences.is_empty(), "{} differ:\n{}", differences.len(), differences.join("\n"));
}
