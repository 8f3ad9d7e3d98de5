//! Pages of a very large set in both directions, clearing it, and many keys that expire.

use std::time::Instant;

use anyhow::{Result, ensure};
use serde_json::json;

use crate::client::Crowd;
use crate::cluster::{APP, Cluster, folder_with_app};
use crate::{Options, show, show_times};

const SETS: [&str; 3] = ["a", "b", "c"];

pub async fn run(options: &Options) -> Result<()> {
    let app = folder_with_app(include_str!("../erasing/index.ts"))?;
    let cluster = Cluster::start_with(options, "--storage 3", &app.path().join(APP)).await?;
    cluster.scale(3).await?;
    let (mut session, count) =
        (Crowd::new(&cluster)?.session(), if options.small { 10_000 } else { 1_000_000 });
    for (first, id) in (0..count).step_by(10_000).flat_map(|first| SETS.map(|id| (first, id))) {
        session.call::<()>("fill", json!({"id": id, "first": first, "count": 10_000}), "").await?;
    }
    for (reverse, what) in [(false, "pages of 50, forwards"), (true, "in reverse")] {
        let mut times = Vec::new();
        for _ in 0..200 {
            let (after, began) = (fastrand::u64(50..count - 50), Instant::now());
            let arguments = json!({"id": "a", "after": format!("{after:09}"), "reverse": reverse});
            let page: Vec<String> = session.call("page", arguments, "").await?;
            times.push(began.elapsed());
            let expected =
                (1..=50).map(|step| format!("{:09}", if reverse { after - step } else { after + step }));
            ensure!(page.into_iter().eq(expected), "the page after {after} is wrong");
        }
        show_times(what, &mut times);
    }
    let mut times = Vec::new();
    for id in SETS {
        ensure!(session.call::<u64>("size", json!(id), "").await? == count, "members are missing");
        let began = Instant::now();
        session.call::<()>("clear", json!(id), "").await?;
        ensure!(session.call::<u64>("size", json!(id), "").await? == 0, "members are left");
        times.push(began.elapsed());
    }
    show_times(&format!("a barrier that clears {count} members, and a read"), &mut times);

    let began = Instant::now();
    let batches =
        Vec::from_iter((0..count).step_by(1000).map(|first| json!({"first": first, "count": 1000})));
    for batch in &batches {
        session.call::<()>("issue", batch.clone(), "").await?;
    }
    show(
        &format!("giving {count} keys a date"),
        format!("{:.0} a second", count as f64 / began.elapsed().as_secs_f64()),
    );
    for batch in batches {
        ensure!(session.call::<u64>("left", batch, "").await? == 0, "a key has outlived its date");
    }
    Ok(())
}
