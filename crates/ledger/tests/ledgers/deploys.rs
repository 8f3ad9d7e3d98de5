//! Guarded attempts of code that a ledger has not heard of.

use hence_ledger::Tuning;
use hence_wire::map::{App, CodeId, Deploy, Function, Manifest, Scale};
use hence_wire::message::append::{Attempt, Commit, GuardedCode, Purpose, Verdict};

use crate::cluster::seconds;
use crate::script::Script;

#[test]
fn a_ledger_that_missed_a_first_redeploy_refuses_its_code_if_either_computes_a_guard() {
    // With `None` it has missed the first deploy too.
    for (old, new) in [None, Some(false), Some(true)].into_iter().flat_map(|old| [(old, false), (old, true)])
    {
        let mut script = Script::new(3, Tuning::default());
        if let Some(computes_guard) = old {
            let functions = [("claim".into(), Function { computes_guard, ..Function::default() })].into();
            let deploy = Deploy {
                code: CodeId(1),
                code_bytes: 0,
                manifest: Manifest { functions, ..Manifest::default() },
            };
            let app = App::new(deploy, Scale { min: 0, max: 1, idle: seconds(1) });
            script.edit(|map| map.apps.extend([("app".into(), app.clone())]));
            script.wait(seconds(1));
        }
        let code = Some(GuardedCode { app: "app".into(), id: CodeId(2), computes_guards: new });
        let writes = script.attempt(1).writes().to_vec();
        let attempt = Attempt {
            guard: Some(7),
            purpose: Purpose::Commit(Commit { writes, code, ..Commit::default() }),
            ..script.attempt(1)
        };
        let verdict = script.ask(attempt);
        assert_eq!(
            matches!(verdict, Verdict::OtherCode),
            old == Some(true) || new,
            "{old:?}, {new}: {verdict:?}"
        );
    }
}
