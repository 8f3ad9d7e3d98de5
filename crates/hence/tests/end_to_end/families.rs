//! The seven kinds of family.

use serde_json::{Value, json};

use crate::harness::{Client, Cluster, eventually, together};

/// The reads must answer alike inside the request that writes, in the session's next request, and
/// for a stranger, who reads from the stores.
#[track_caller]
fn check(client: &mut Client, writes: Value, reads: Value, expected: Value) {
    let both = [&writes, &reads].map(|steps| steps.as_array().unwrap().clone()).concat();
    assert_eq!(client.write(both.into()), expected, "in the same request");
    assert_eq!(client.read(reads.clone()), expected, "in the same session");
    let mut stranger = client.stranger();
    eventually("a stranger sees the writes", || (stranger.read(reads.clone()) == expected).then_some(()));
}

#[test]
fn registers_versions_counters_and_maxes() {
    let (_cluster, mut client) = Cluster::serving();
    let client = &mut client;
    let value = json!({"text": "héllo \u{1F600} \"\n", "list": [1.5, null, true]});
    check(
        client,
        json!([["register.put", "a", 1], ["register.put", "a", value], ["register.put", "", null]]),
        json!([
            ["register.get", "a"],
            ["register.get", ""],
            ["register.get", "b"],
            ["register.getMany", ["", "a", "a"]]
        ]),
        json!([value, null, "undefined", [null, value, value]]),
    );
    check(client, json!([["register.delete", "a"]]), json!([["register.get", "a"]]), json!(["undefined"]));

    let reads = json!([["versions.get", "a"], ["versions.get", "b"]]);
    check(
        client,
        json!([["versions.put", "a", 1], ["versions.put", "a", 2]]),
        reads.clone(),
        json!([[2], []]),
    );
    check(client, json!([["versions.put", "a", 3]]), reads, json!([[3], []]));

    let reads = json!([["counter.get", "a"], ["counter.getMany", ["b", "a"]]]);
    check(
        client,
        json!([["counter.add", "a", 2], ["counter.add", "a", 3]]),
        reads.clone(),
        json!([5, [0, 5]]),
    );
    check(client, json!([["counter.add", "a", -7]]), reads, json!([-2, [0, -2]]));

    let reads = json!([["max.get", "a"], ["max.get", "b"], ["max.getMany", ["a"]]]);
    check(
        client,
        json!([["max.raise", "a", -3], ["max.raise", "a", -9]]),
        reads.clone(),
        json!([-3, "undefined", [-3]]),
    );
    check(client, json!([["max.raise", "a", 4.5]]), reads, json!([4.5, "undefined", [4.5]]));
}

#[test]
fn sets_maps_and_feeds() {
    let (_cluster, mut client) = Cluster::serving();
    let client = &mut client;
    let reads = json!([
        ["set.has", "a", "y"],
        ["set.hasMany", ["b", "a"], "x"],
        ["set.size", "a"],
        ["set.members", "a"],
        ["set.members", "a", {"after": "x", "limit": 1}],
    ]);
    let writes =
        json!([["set.add", "a", "z"], ["set.add", "a", "x"], ["set.add", "a", "y"], ["set.add", "a", "x"]]);
    check(client, writes, reads.clone(), json!([true, [false, true], 3, ["x", "y", "z"], ["y"]]));
    let writes = json!([["set.remove", "a", "y"], ["set.remove", "a", "never"]]);
    check(client, writes, reads, json!([false, [false, true], 2, ["x", "z"], ["z"]]));

    let reads = json!([["map.get", "a", "x"], ["map.entries", "a"], ["map.entries", "a", {"after": "x", "limit": 1}]]);
    let writes = json!([["map.put", "a", "z", 3], ["map.put", "a", "x", null], ["map.put", "a", "y", 2]]);
    check(client, writes, reads.clone(), json!([null, [["x", null], ["y", 2], ["z", 3]], [["y", 2]]]));
    let writes = json!([["map.delete", "a", "x"], ["map.put", "a", "y", 9]]);
    check(client, writes, reads, json!(["undefined", [["y", 9], ["z", 3]], [["y", 9]]]));

    let reads =
        json!([["feed.newest", "a", 2], ["feed.size", "a"], ["feed.newest", "b", 9], ["feed.size", "c"]]);
    let writes = json!([["feed.append", "a", 1], ["feed.appendMany", ["a", "b"], 2]]);
    check(client, writes, reads.clone(), json!([[2, 1], 2, [2], 0]));
    check(client, json!([["feed.append", "a", 3]]), reads, json!([[3, 2], 3, [2], 0]));
    let writes = (4..=20).map(|entry| json!(["feed.append", "a", entry])).collect();
    check(client, writes, json!([["feed.newest", "a", 5]]), json!([[20, 19, 18, 17, 16]]));
}

#[test]
fn a_large_set_is_read_by_element_and_by_page() {
    let (_cluster, mut client) = Cluster::serving();
    let member = |index: usize| format!("m{index:05}");
    for batch in 0..10 {
        client.write((0..2000).map(|index| json!(["set.add", "big", member(index * 10 + batch)])).collect());
    }
    check(
        &mut client,
        json!([["set.remove", "big", member(7001)], ["set.add", "big", member(5)]]),
        json!([["set.size", "big"], ["set.has", "big", member(19_999)], ["set.members", "big", {"after": member(6999), "limit": 2}]]),
        json!([19_999, true, [member(7000), member(7002)]]),
    );
}

#[test]
fn a_page_in_reverse_passes_a_field_of_the_greatest_length() {
    let (_cluster, mut client) = Cluster::serving();
    let name = |index: usize| format!("{index:03}{}", "z".repeat(if index == 100 { 1021 } else { 0 }));
    // How much of the map is fetched at once depends on how many gets have missed.
    for gets in 0..20 {
        let id = gets.to_string();
        client.write((0..200).map(|index| json!(["map.put", id, name(index), index])).collect());
        let mut steps = vec![json!(["map.put", id, "own", 1])];
        steps.extend((0..gets).map(|index| json!(["map.get", id, name(2 * index)])));
        steps.push(json!(["map.entries", id, {"after": name(100), "limit": 3}]));
        steps.push(json!(["map.entries", id, {"after": name(103), "limit": 8, "reverse": true}]));
        let expected = Value::from_iter((95..103).rev().map(|index| json!([name(index), index])));
        assert_eq!(client.write(steps.into()).as_array().unwrap().last(), Some(&expected));
    }
}

#[test]
fn concurrent_writes_merge() {
    let (cluster, mut client) = Cluster::serving();
    let writers = together(12, |index| {
        let mut writer = client.stranger();
        let name = format!("{index:02}");
        writer.write(json!([
            ["counter.add", "k", index],
            ["max.raise", "k", index],
            ["set.add", "k", name],
            ["map.put", "k", name, index],
            ["register.put", "k", index],
            ["feed.append", "k", index],
        ]));
        writer
    });
    writers.iter().for_each(|writer| client.join(writer));
    let merged = client.read(json!([
        ["counter.get", "k"],
        ["max.get", "k"],
        ["set.size", "k"],
        ["map.get", "k", "07"]
    ]));
    assert_eq!(merged, json!([66, 11, 12, 7]));
    let last = client.read(json!([["register.get", "k"], ["feed.newest", "k", 1]]));
    assert_eq!(last[0], last[1][0], "one order for all families");
    cluster.run("verify");
}

#[test]
fn a_write_overrides_only_what_it_saw() {
    // With a long tick, a stranger mostly has not seen a write that was just made.
    let (_cluster, mut client) = Cluster::serving_with("--storage 3 --tick-ms 100");
    let mut id = 0;
    eventually("a write that is concurrent with the one before it", || {
        id += 1;
        let (id, mut first, mut second) = (id.to_string(), client.stranger(), client.stranger());
        first.write(json!([["set.add", id, "x"], ["versions.put", id, 1]]));
        let saw =
            second.write(json!([["set.has", id, "x"], ["set.remove", id, "x"], ["versions.put", id, 2]]));
        client.join(&first);
        client.join(&second);
        let concurrent = saw == json!([false]);
        let expected = if concurrent { json!([true, [1, 2]]) } else { json!([false, [2]]) };
        let reads = json!([["set.has", id, "x"], ["versions.get", id]]);
        check(&mut client, json!([]), reads.clone(), expected);
        check(
            &mut client,
            json!([["set.remove", id, "x"], ["versions.put", id, 3]]),
            reads,
            json!([false, [3]]),
        );
        concurrent.then_some(())
    });
}
