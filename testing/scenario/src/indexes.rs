//! What an index costs: its build, a page beside a `getMany` of the same records, and a put beside a plain one.

use std::cell::Cell;
use std::rc::Rc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use serde_json::{Value, json};
use tokio::task::JoinSet;

use crate::client::Crowd;
use crate::cluster::{APP, Cluster, folder_with_app};
use crate::{Options, show};

const SOURCE: &str = include_str!("../indexes/index.ts");
const POSTS_A_FILL: u64 = 1000;

pub async fn run(options: &Options) -> Result<()> {
    let app = folder_with_app(SOURCE)?;
    let cluster = Cluster::start_with(options, "--storage 3", &app.path().join(APP)).await?;
    cluster.scale(6).await?;
    let (crowd, scale) = (Crowd::new(&cluster)?, if options.small { 1 } else { 50 });
    let count = 20_000 * scale;
    let fill = |call| json!({"first": call * POSTS_A_FILL, "count": POSTS_A_FILL});
    call_often(&crowd, "fill", (count / POSTS_A_FILL, 8), fill).await?;

    let app = folder_with_app(&SOURCE.replace("HAS_INDEX: boolean = false", "HAS_INDEX = true"))?;
    let (began, before) = (Instant::now(), cluster.cpu().await?);
    cluster.deploy(&app.path().join(APP)).await?;
    let took = began.elapsed();
    show(
        &format!("a deploy that indexes {count} records"),
        format!("{took:.1?}, or {:.0} a second", count as f64 / took.as_secs_f64()),
    );
    cluster.await_jobs().await?;
    let each = (cluster.cpu().await? - before) / count as u32;
    show("until its sweeps have run", format!("{:.1?}, and {each:.1?} of CPU a record", began.elapsed()));

    tokio::time::sleep(Duration::from_secs(3)).await;
    let idle = cluster.cores_used(Duration::from_secs(2)).await?;
    let cost = async |function, (calls, sessions), arguments: Rc<dyn Fn(u64) -> Value>| {
        let (began, before) = (Instant::now(), cluster.cpu().await?);
        call_often(&crowd, function, (calls, sessions), move |call| arguments(call)).await?;
        if function == "put" {
            cluster.await_jobs().await?;
        }
        anyhow::Ok(
            (cluster.cpu().await? - before).saturating_sub(began.elapsed().mul_f64(idle)) / calls as u32,
        )
    };
    let compare = |what: &str, dear: Duration, cheap: Duration| {
        show(what, format!("{dear:.1?} against {cheap:.1?}, or {:.1} times", dear.div_duration_f64(cheap)));
    };

    for (tag, step) in [("short", 1000), ("long", 1)] {
        let ids = Vec::from_iter((1..=20).map(|back| format!("post {}", count - back * step)));
        let page: Vec<Value> = crowd.session().call("pages", json!({"tag": tag, "times": 1}), "").await?;
        ensure!(page.iter().map(|item| &item["id"]).eq(&ids), "the {tag} list's page is wrong");
        for (times, calls, what) in [(1, 600 * scale, "a call"), (200, 20 * scale, "a read")] {
            let (ids, load) = (ids.clone(), (calls, 32));
            let page = cost("pages", load, Rc::new(move |_| json!({"tag": tag, "times": times}))).await?;
            let get = cost("gets", load, Rc::new(move |_| json!({"ids": ids, "times": times}))).await?;
            compare(
                &format!("CPU {what}: a page of the {tag} list, and a getMany"),
                page / times,
                get / times,
            );
        }
    }

    for (is_new, what) in [(true, "of a new id"), (false, "that replaces a record")] {
        let puts = async |is_indexed: bool| {
            let arguments = move |at| json!({"at": at, "isIndexed": is_indexed, "isNew": is_new});
            cost("put", (2000 * scale, 256), Rc::new(arguments)).await
        };
        let plain = puts(false).await?;
        compare(&format!("CPU: a put {what}, indexed and plain "), puts(true).await?, plain);
    }
    Ok(())
}

/// Makes so many `calls`, each with the arguments for its number.
async fn call_often(
    crowd: &Rc<Crowd>,
    function: &'static str,
    (calls, sessions): (u64, usize),
    arguments: impl Fn(u64) -> Value + 'static,
) -> Result<()> {
    let (shared, mut all) = (Rc::new((Cell::new(0), arguments)), JoinSet::new());
    for _ in 0..sessions {
        let (shared, mut session) = (shared.clone(), crowd.session());
        all.spawn_local(async move {
            let (made, arguments) = &*shared;
            while made.get() < calls {
                session
                    .call::<serde::de::IgnoredAny>(function, arguments(made.replace(made.get() + 1)), "")
                    .await?;
            }
            Ok(())
        });
    }
    all.join_all().await.into_iter().collect()
}
