//! From an error that a client got to the lines of source that caused it.

use serde_json::json;

use crate::harness::{Cluster, eventually, succeeds};

const APP: &str = r#"import { query } from "hence";
interface Post {
    author: string;
}

const fail = () => new Error("no");
function check() {
    throw fail();
}
export const thrown = query((ctx, { word }) => {
    console.log(word);
    check();
});
export const stack = query(() => fail().stack);"#;

#[test]
fn an_errors_id_finds_its_lines_in_the_log_with_the_sources_line_numbers() {
    let cluster = Cluster::unstarted();
    cluster.up("--storage 3");
    let mut client = cluster.deploy(&cluster.write_app("app", APP));
    let stack = client.call("stack", json!({})).ok();
    let stack = stack.as_str().unwrap();
    assert!(stack.contains("fail (index.ts:6:1)") && stack.contains("(index.ts:14:1)"), "{stack}");

    let [mine, other] = ["mine", "other"].map(|word| client.call("thrown", json!({ "word": word })));
    assert_eq!(mine.thrown(), "no (at index.ts:6)");
    let id = mine.header("hence-request-id");
    assert_ne!(id, other.header("hence-request-id"));
    let log = eventually("the error's line", || {
        Some(cluster.run(&format!("logs app --with {id}"))).filter(|log| log.contains("error"))
    });
    assert!(log.contains("mine") && !log.contains("other"), "{log}");
    assert!(log.contains("no (at index.ts:6), called from index.ts:8, called from index.ts:12"), "{log}");
    // A query prints once in each run, and one that is overdue also runs on another executor.
    let is_print = |line: &str| line.contains(id) && line.contains("mine") && !line.contains("error");
    for filters in [format!("--with {id} --with mine"), format!("--with mine --with {id}")] {
        let printed = cluster.run(&format!("logs app {filters}"));
        assert!(!printed.is_empty() && printed.lines().all(is_print), "{printed}");
    }
}

#[test]
fn the_manuals_filter_finds_an_error_and_an_id_finds_every_line_of_a_long_one() {
    let page = include_str!("../../../../docs/guide/finding-a-fault.md");
    let filter = page.split("`--with \"").nth(1).and_then(|rest| rest.split('"').next()).unwrap();
    let source = "import { mutation } from 'hence';
        export const say = mutation((ctx, text) => { throw new Error(text) });";
    let cluster = Cluster::unstarted();
    cluster.up("--storage 3 --serving 1");
    let mut client = cluster.deploy(&cluster.write_app("chat", source));
    for (middle, lines) in [("\nsecond\n".into(), 3), ("é".repeat(9000), 1), ("\n".repeat(9000), 100)] {
        let answer = client.call("say", json!(format!("first{middle}last")));
        let id = answer.header("hence-request-id");
        let mut command = cluster.command(&format!("logs chat --lines 1000 --with {id}"));
        command.args(["--with", filter]);
        let log = eventually("its last line", || {
            Some(succeeds(&mut command)).filter(|it| it.contains("(at index.ts:2)"))
        });
        // A call that is overdue also runs on another executor.
        assert!(
            log.contains("say: error: first") && (lines..=4 * lines).contains(&log.lines().count()),
            "{log}"
        );
        assert!(log.lines().all(|line| line.ends_with(&format!("[request {id}]"))), "{log}");
        assert_eq!(log.contains("bytes left out"), lines != 3, "{log}");
    }
}
