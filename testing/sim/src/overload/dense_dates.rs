//! A call that renews keys of which one expires every millisecond.

use hence_wire::Settings;
use hence_wire::message::invoke::Bundle;

use super::on_a_large_stack;
use super::rig::{MILLISECOND, Rig, SECOND};

const APP: &str = "import { counter, mutation } from 'hence';
    const counts = counter('counts'), ids = Array.from({ length: 3000 }, (_, at) => `${at}`);
    const add = (ctx, lifeOf) => ids.forEach((id, at) => (counts.add(ctx, id, 1), counts.clear(ctx, id, { at: ctx.now() + lifeOf(at) })));
    export const wake = mutation(() => {});
    export const fill = mutation((ctx) => add(ctx, (at) => 500 + at));
    export const renew = mutation(async (ctx) => (await counts.getMany(ctx, ids), add(ctx, () => 60_000)));";

#[test]
#[should_panic(expected = "the renewal has timed out")]
fn known_issue_a_call_is_never_saved_while_its_keys_expire_faster_than_a_commit() {
    let mut failed = 0;
    on_a_large_stack(|| {
        let mut rig =
            Rig::with_settings(4 * MILLISECOND, Settings { request_limit: SECOND, ..Settings::default() });
        rig.cluster.install(Bundle::of(APP));
        rig.offer(&[], 2 * SECOND);
        rig.arrive("wake", 0);
        rig.offer(&[], 2 * SECOND);
        rig.arrive("fill", 0);
        let filling = rig.offer(&[], SECOND * 3 / 5);
        rig.all(&filling).assert_all_answered();
        rig.arrive("renew", 0);
        let renewing = rig.offer(&[], 2 * SECOND);
        failed = rig.all(&renewing).failed;
    });
    assert_eq!(failed, 0, "the renewal has timed out");
}
