//! From an error that a client got to the lines of source that caused it.

use serde_json::json;

use crate::harness::{Cluster, eventually};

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
