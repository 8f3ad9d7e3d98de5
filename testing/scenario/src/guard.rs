//! How many calls a second one value of a guard takes, and what that does to the function's other values.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use serde_json::json;

use crate::client::Crowd;
use crate::cluster::{APP, Cluster};
use crate::{Options, show, show_times};

/// Each call's result, and how long it took.
type Sales = Rc<RefCell<Vec<(usize, Duration)>>>;

pub async fn run(is_cold: bool, options: &Options) -> Result<()> {
    let cluster = Cluster::start(options, "").await?;
    // By the command line alone, so that `--hence` may name an earlier release.
    cluster.hence(&format!("scale {APP} --min 3 --max 3")).await?;
    tokio::time::sleep(Duration::from_secs(1)).await;
    for clients in [1, 16, 64, 250, 1000] {
        let (crowd, others, began) = (Crowd::new(&cluster)?, Crowd::new(&cluster)?, Instant::now());
        let sales = buy(
            &crowd,
            clients,
            Duration::ZERO,
            move || json!({"item": format!("wanted by {clients}"), "buyer": is_cold.then(new_id)}),
        );
        let other_sales = buy(&others, 4, Duration::from_millis(10), || json!({"item": new_id()}));
        tokio::time::sleep(Duration::from_secs(if options.small { 1 } else { 5 })).await;
        let rate = sales.borrow().len() as f64 / began.elapsed().as_secs_f64();
        tokio::try_join!(crowd.stop(), others.stop())?;

        let (mut sold, mut times): (Vec<_>, Vec<_>) = sales.take().into_iter().unzip();
        sold.sort_unstable();
        ensure!(sold.iter().copied().eq(0..sold.len()), "the calls did not each see all before them");
        show(&format!("{clients} clients of one value: calls a second"), format!("{rate:.0}"));
        show_times("their calls", &mut times);
        crowd.show_failures();
        show_times("calls on other values", &mut Vec::from_iter(other_sales.take().iter().map(|it| it.1)));
        others.show_failures();
        println!();
    }
    Ok(())
}

fn new_id() -> String {
    fastrand::u64(..).to_string()
}

fn buy(
    crowd: &Rc<Crowd>,
    clients: usize,
    pause: Duration,
    arguments: impl Fn() -> serde_json::Value + Clone + 'static,
) -> Sales {
    let sales = Sales::default();
    let noted = sales.clone();
    crowd.start(clients, pause, async move |session| {
        let (began, user) = (Instant::now(), new_id());
        let sold = session.call("buy", arguments(), &user).await?;
        noted.borrow_mut().push((sold, began.elapsed()));
        Ok(())
    });
    sales
}
