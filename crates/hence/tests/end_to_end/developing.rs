//! The commands for building an app.

use std::sync::atomic::{AtomicBool, Ordering};

use serde_json::json;

use crate::harness::{Client, Cluster, eventually, succeeds, together};
use crate::machines::Foreground;

#[test]
fn a_new_app_is_deployed_at_every_save() {
    let cluster = Cluster::unstarted();
    cluster.run("new hello");
    assert!(cluster.refuses("new hello").contains("exists"));
    let (log, source) = (cluster.scratch.path().join("log"), cluster.scratch.path().join("hello/index.ts"));
    let mut dev =
        Foreground::start(&mut cluster.command(&format!("dev hello --port {}", cluster.ports.first)), &log);
    let shows =
        |text: &str| eventually(text, || std::fs::read_to_string(&log).unwrap().contains(text).then_some(()));
    let visit = r#"call hello visit {"name":"Ada"}"#;

    shows("Deployed hello");
    assert_eq!(cluster.run(visit), r#""Hello, Ada! This is visit 1.""#);
    shows("Ada is here");

    let template = std::fs::read_to_string(&source).unwrap();
    std::fs::write(&source, format!("const = ;\n{template}")).unwrap();
    shows("index.ts:1");
    std::fs::write(
        &source,
        format!("export const oops = query(() => {{ throw new Error('oh no'); }});\n{template}"),
    )
    .unwrap();
    shows("oops");
    assert_eq!(cluster.run(visit), r#""Hello, Ada! This is visit 2.""#);
    cluster.refuses("call hello oops");
    shows("oh no");
    assert!(cluster.run("logs hello").contains("Ada is here"));

    dev.interrupt();
    assert!(cluster.status().nodes.iter().all(|node| !node.up));
}

#[test]
fn new_makes_no_app_that_cannot_be_deployed_and_prints_a_command_that_can_be_pasted() {
    let cluster = Cluster::unstarted();
    assert!(crate::harness::fails(cluster.command("new").arg("my app")).contains("choose another name"));
    assert!(!cluster.scratch.path().join("my app").exists());
    assert!(succeeds(cluster.command("new").arg("my apps/hello")).contains("`hence dev 'my apps/hello'`"));
    assert!(
        crate::harness::fails(cluster.command("dev").arg("my apps/hello/index.ts")).contains("is a file")
    );
}

#[test]
fn mistakes_in_a_second_terminal_are_explained() {
    let cluster = Cluster::unstarted();
    cluster.run("new hello");
    let path = |name: &str| cluster.scratch.path().join(name);
    let printed = |log: &str| std::fs::read_to_string(path(log)).unwrap();
    let shows = |log: &str, text: &str| eventually(text, || printed(log).contains(text).then_some(()));
    let mut command = cluster.command(&format!("dev hello --port {}", cluster.ports.first));
    let mut dev = Foreground::start(&mut command, &path("dev.log"));
    shows("dev.log", "Deployed hello");
    for name in ["first", "second"] {
        let export = format!("export const {name} = query({{ access: 'user' }}, () => 1);");
        cluster.write_app("hello", &format!("import {{ query }} from 'hence'; {export}"));
        shows("dev.log", &format!(": {name}"));
    }
    assert!(cluster.refuses("call hello second").contains("give --user"));
    assert_eq!(cluster.run("call hello second --user ada"), "1");

    let mut from_inside = std::process::Command::new(command.get_program());
    from_inside.args(["status", "--dir"]).arg(cluster.dir().file_name().unwrap()).current_dir(path("hello"));
    assert!(crate::harness::fails(&mut from_inside).contains("for the one further up, give --dir /"));

    let on_its_port = format!("up --detach --port {}", cluster.ports.first);
    assert!(Cluster::unstarted().refuses(&on_its_port).contains("choose another --port"));

    let mut up = Foreground::start(&mut cluster.command("up"), &path("up.log"));
    shows("up.log", "It was running already");
    up.interrupt();
    shows("dev.log", "The cluster has stopped");
    dev.interrupt();
    assert_eq!(printed("dev.log").matches("no longer declares visits").count(), 1);
}

#[test]
fn dev_deploys_a_save_of_a_file_that_is_imported_from_outside_the_folder() {
    let cluster = Cluster::unstarted();
    let (log, common) = (cluster.scratch.path().join("log"), cluster.scratch.path().join("common.ts"));
    cluster.write_app("app", "export * from '../common';");
    let export = |name| format!("import {{ query }} from 'hence'; export const {name} = query(() => 1);");
    std::fs::write(&common, export("first")).unwrap();
    let mut dev =
        Foreground::start(&mut cluster.command(&format!("dev app --port {}", cluster.ports.first)), &log);
    let shows =
        |text: &str| eventually(text, || std::fs::read_to_string(&log).unwrap().contains(text).then_some(()));
    shows(": first");
    std::fs::write(&common, export("second")).unwrap();
    shows(": second");
    dev.interrupt();
}

#[test]
fn a_memo_never_sees_its_callers_change_to_a_package() {
    let cluster = Cluster::unstarted();
    let folder = cluster.write_app(
        "leaky",
        "import { memo, query } from 'hence';
        import { state, setAsker } from 'asker';
        const greeting = memo<string, string>(async (ctx, page) => {
          console.log(`ran for ${page}`);
          return `${page} for ${state.asker}`;
        });
        export const view = query(async (ctx, { user, page }) => {
          setAsker(user);
          return `${await greeting.get(ctx, page)}, to ${state.asker}`;
        });",
    );
    let package = "export const state = { asker: 'anyone' }, setAsker = (user) => state.asker = user";
    std::fs::create_dir_all(folder.join("node_modules/asker")).unwrap();
    std::fs::write(folder.join("node_modules/asker/index.js"), package).unwrap();
    std::fs::write(folder.join("package.json"), r#"{ "hence": { "mayChangeTopLevel": ["asker"] } }"#)
        .unwrap();
    let log = cluster.scratch.path().join("log");
    let mut command = cluster.command(&format!("dev --port {}", cluster.ports.first));
    let mut dev = Foreground::start(command.arg(&folder), &log);
    let shows =
        |text: &str| eventually(text, || std::fs::read_to_string(&log).unwrap().contains(text).then_some(()));
    let view = |user: &str, page: &str| {
        let answer = cluster.run(&format!(r#"call leaky view {{"user":"{user}","page":"{page}"}}"#));
        assert_eq!(answer, format!(r#""{page} for anyone, to {user}""#));
    };
    let runs_of = |page: &str| {
        let last = format!("after-{page}");
        for (user, page) in [("Ada", page), ("Bob", page), ("Cy", &last)] {
            view(user, page);
        }
        let logs = eventually("the last run is logged", || {
            Some(cluster.run("logs leaky")).filter(|logs| logs.contains(&format!("ran for {last}")))
        });
        logs.matches(&format!("ran for {page}")).count()
    };

    shows("Deployed leaky");
    cluster.run("scale leaky --min 1 --max 1");
    assert_eq!(runs_of("home"), 1);
    shows("ran for home");

    cluster.deploy(&folder);
    assert_eq!(runs_of("help"), 1);
    dev.interrupt();
}

#[test]
fn what_a_function_prints_cannot_pass_for_another_line_of_the_log() {
    let (cluster, _) = Cluster::serving();
    let source = "import { query } from 'hence'; export const say = query((ctx, text) => console.log(text))";
    let mut client = cluster.deploy(&cluster.write_app("echo", source));
    client.call("say", json!("one\nerror pay: two\rthree\u{1b}[2K")).ok();
    let logs =
        eventually("it is logged", || Some(cluster.run("logs echo")).filter(|logs| logs.contains("three")));
    assert!(logs.contains(r"| error pay: two\rthree\u{1b}[2K"), "{logs:?}");
}

#[test]
fn state_can_be_listed_and_read() {
    let (cluster, mut client) = Cluster::serving();
    let steps = json!([
        ["register.put", "a", {"x": 1}], ["register.put", "b", 2], ["versions.put", "a", 3], ["counter.add", "a", 4],
        ["max.raise", "a", 5.5], ["set.add", "a", "m"], ["map.put", "a", "f", 6], ["feed.append", "a", 7], ["feed.append", "a", 8],
    ]);
    client.call("barrier", json!({ "steps": steps })).ok();
    assert_eq!(cluster.run("state contract").lines().count(), 7);
    let ids = eventually("the ids are listed", || {
        Some(cluster.run("state contract register")).filter(|ids| !ids.is_empty())
    });
    assert!(ids == "a\nb" || ids == "b\na", "{ids}");
    let families = ["register", "versions", "counter", "max", "set", "map", "feed"];
    let values = families.map(|family| cluster.run(&format!("state contract {family} a")));
    assert_eq!(values, [r#"{"x":1}"#, "[3]", "4", "5.5", r#"["m"]"#, r#"{"f":6}"#, "[8,7]"]);
}

#[test]
fn state_shows_what_the_folders_calls_have_written() {
    // A long tick keeps the frontier far behind.
    let (cluster, _) = Cluster::serving_with("--storage 3 --serving 1 --tick-ms 100");
    for value in 0..10 {
        cluster.run(&format!(r#"call contract write {{"steps":[["register.put","a",{value}]]}}"#));
        assert_eq!(cluster.run("state contract register a"), value.to_string());
    }
}

#[test]
fn state_shows_every_value_as_it_is_stored() {
    let (cluster, _) = Cluster::serving_with("--storage 3 --serving 1");
    // A text that was cut in the middle of a character, and a deep value.
    for (id, value) in [r#"{"text":"\ud83d"}"#.into(), "[".repeat(200) + &"]".repeat(200)].iter().enumerate()
    {
        let steps =
            format!(r#"{{"steps":[["register.put","{id}",{value}],["map.put","{id}","f",{value}]]}}"#);
        cluster.run(&format!("call contract barrier {steps}"));
        assert_eq!(cluster.run(&format!("state contract register {id}")), *value);
        assert_eq!(cluster.run(&format!("state contract map {id}")), format!(r#"{{"f":{value}}}"#));
    }
}

#[test]
fn call_takes_any_function_and_any_key_that_a_gateway_does() {
    let (cluster, _) = Cluster::serving_with("--storage 3 --serving 1");
    let source = "import { mutation } from 'hence';
        const [random, other] = [mutation(() => Math.random()), mutation(() => 'other')];
        export { random, other as 'random?#%' };";
    cluster.deploy(&cluster.write_app("odd", source));
    assert_eq!(cluster.run("call odd random?#%"), r#""other""#);
    let first = cluster.run("call odd random --idempotency-key café");
    assert_eq!(cluster.run("call odd random --idempotency-key café"), first);
    for option in ["--idempotency-key", "--user"] {
        let refusal = crate::harness::fails(cluster.command("call odd random").args([option, "café "]));
        assert!(refusal.contains("white space"), "{refusal}");
    }
    let complaint = cluster.refuses("call odd random --idempotency-key a\x7f");
    assert!(!complaint.contains("unknown"), "{complaint}");
}

#[test]
fn keys_can_be_listed_and_revoked() {
    let (cluster, mut client) = Cluster::serving();
    assert_eq!(cluster.run("key contract"), client.key);
    let mut second = Client { key: cluster.run("key contract --new"), ..client.clone() };
    second.call("nothing", json!({})).ok();
    let listed = cluster.run("key contract --list");
    let labels: Vec<_> = listed.lines().map(|line| line.split(' ').next().unwrap()).collect();
    assert!(
        client.key.starts_with(labels[0])
            && second.key.starts_with(labels[1])
            && !listed.contains(&client.key)
    );

    cluster.run(&format!("key contract --revoke {}", labels[1]));
    assert_eq!(second.call("nothing", json!({})).status, 401);
    client.call("nothing", json!({})).ok();
}

#[test]
fn deploys_and_rollbacks_fail_no_request_and_mix_no_versions() {
    let (cluster, _) = Cluster::serving();
    let deploy = |version: u32| {
        let source = format!(
            "import {{ query }} from 'hence';
            export const one = query(() => {version});
            export const all = query((ctx) => Promise.all([...'abcdef'].map((affinity) => ctx.call(one, {{}}, {{ affinity }}))));"
        );
        cluster.deploy(&cluster.write_app("versions", &source))
    };
    let (client, done) = (deploy(1), AtomicBool::new(false));
    cluster.run("scale versions --min 3");
    together(3, |role| {
        let mut client = client.stranger();
        if role == 0 {
            let versions: Vec<_> =
                (2..=5).map(|version| deploy(version).call("one", json!({})).body).collect();
            let back =
                [(); 2].map(|()| (cluster.run("rollback versions"), client.call("one", json!({})).body).1);
            done.store(true, Ordering::Relaxed);
            assert_eq!(json!([versions, back]), json!([[2, 3, 4, 5], [4, 3]]));
        }
        while !done.load(Ordering::Relaxed) {
            let seen = client.post("all", None, b"{}").unwrap().ok();
            assert_eq!(seen, json!(vec![&seen[0]; 6]));
        }
    });
}

/// The tutorial's TypeScript blocks make up the app. In its console blocks, what follows each
/// `$ hence` line is what that command must print.
#[test]
fn the_tutorial_is_true() {
    let cluster = Cluster::unstarted();
    cluster.up("--storage 3");
    let mut source = String::new();
    for block in include_str!("../../../../docs/guide/tutorial.md").split("```").skip(1).step_by(2) {
        if let Some(code) = block.strip_prefix("ts\n") {
            source += code;
            cluster.deploy(&cluster.write_app("board", &source));
        }
        for example in block.strip_prefix("console").unwrap_or("").split("\n$ hence ").skip(1) {
            let (line, expected) = example.split_once('\n').unwrap_or((example, ""));
            let (words, arguments) = line.split_once(" '").unwrap();
            let (mut command, quoted) =
                (cluster.command(words.trim_end_matches("<<<")), arguments.trim_end_matches('\''));
            if words.ends_with("<<<") {
                let input = cluster.scratch.path().join("input");
                std::fs::write(&input, format!("{quoted}\n")).unwrap();
                command.stdin(std::fs::File::open(input).unwrap());
            } else {
                command.arg(quoted);
            }
            let printed = if expected.starts_with("error") {
                crate::harness::fails(&mut command)
            } else {
                succeeds(&mut command)
            };
            assert!(printed == expected.trim_end(), "{line} printed {printed}");
        }
    }
}

#[test]
fn dev_deploys_a_save_from_while_the_cluster_was_down() {
    let cluster = Cluster::unstarted();
    let log = cluster.scratch.path().join("log");
    let save = |name| {
        cluster.write_app(
            "app",
            &format!("import {{ query }} from 'hence'; export const {name} = query(() => 1);"),
        )
    };
    save("first");
    let mut dev =
        Foreground::start(&mut cluster.command(&format!("dev app --port {}", cluster.ports.first)), &log);
    let shows =
        |text: &str| eventually(text, || std::fs::read_to_string(&log).unwrap().contains(text).then_some(()));
    shows(": first");
    cluster.run("down");
    save("second");
    shows("Not deployed");
    cluster.run("up --detach");
    shows(": second");
    assert_eq!(cluster.run("call app second"), "1");
    dev.interrupt();
}

#[test]
fn a_deploy_refuses_source_that_is_millions_deep() {
    let (cluster, _) = Cluster::serving();
    let folder = cluster.write_app("deep", &"[".repeat(8 << 20));
    let output = cluster.command(&format!("deploy {}", folder.display())).output().unwrap();
    assert_eq!(output.status.code(), Some(1), "it crashed");
    assert!(String::from_utf8_lossy(&output.stderr).contains("nested too deeply"));
}

#[test]
fn a_deploy_works_from_a_parent_that_ignores_its_children() {
    use std::os::unix::process::CommandExt;
    let (cluster, _) = Cluster::serving();
    let folder =
        cluster.write_app("app", "import { query } from 'hence'; export const one = query(() => 1);");
    let mut command = cluster.command(&format!("deploy {}", folder.display()));
    // SAFETY: `signal` may be called between a fork and an exec.
    unsafe {
        command.pre_exec(|| {
            libc::signal(libc::SIGCHLD, libc::SIG_IGN);
            Ok(())
        })
    };
    succeeds(&mut command);
    assert_eq!(cluster.run("call app one"), "1");
}

#[test]
fn dev_says_that_code_whose_index_is_not_built_is_deployed_and_leaves_a_rollback_alone() {
    let cluster = Cluster::unstarted();
    let save = |version: u32, more: &str| {
        let source = format!(
            "import {{ index, mutation, query, register }} from 'hence';
            const posts = register<any>('posts'); {more}
            export const put = mutation({{ barrier: true }}, (ctx) => posts.put(ctx, 'old', {{}}));
            export const version = query(() => {version});"
        );
        std::fs::rename(
            cluster.write_app("draft", &source).join("index.ts"),
            cluster.scratch.path().join("app/index.ts"),
        )
        .unwrap();
    };
    cluster.write_app("app", "");
    save(1, "");
    let log = cluster.scratch.path().join("dev.log");
    let mut dev =
        Foreground::start(&mut cluster.command(&format!("dev app --port {}", cluster.ports.first)), &log);
    let shows =
        |text: &str| eventually(text, || std::fs::read_to_string(&log).ok().filter(|it| it.contains(text)));
    shows("Deployed app");
    cluster.run("call app put");
    save(2, "index('byTag', posts, (post) => post.tags.map((tag: string) => ({ in: tag })));");
    let said = shows("the index byTag is not built");
    assert!(said.contains("Deployed app, but") && !said.contains("Not deployed"), "{said}");
    cluster.run_until_it_succeeds("rollback app");
    // It used to try again after a second.
    std::thread::sleep(std::time::Duration::from_secs(2));
    assert_eq!(cluster.run("call app version"), "1");
    dev.interrupt();
}

#[test]
fn the_commands_that_delete_dropped_families_can_be_pasted() {
    let cluster = Cluster::unstarted();
    cluster.up("--storage 3 --serving 1");
    let source = |more: &str| {
        format!(
            "import {{ index, query, register }} from 'hence';
            const kept = register('kept'); {more}
            export const get = query((ctx) => kept.get(ctx, 'a'));"
        )
    };
    cluster.deploy(
        &cluster.write_app("app", &source(r#"index("all", kept, () => []); register("-it's $HOME");"#)),
    );
    let deployed = succeeds(cluster.command("deploy").arg(cluster.write_app("app", &source(""))));
    let commands = |text: &str| Vec::from_iter(text.split('`').skip(1).step_by(2).map(String::from));
    let printed = commands(&cluster.run("state app"));
    assert_eq!(printed, commands(&deployed));
    let script = format!(r#"hence() {{ printf '%s\n' "$*"; }}; {}"#, printed.join("; "));
    let words = succeeds(std::process::Command::new("sh").args(["-c", &script]));
    let options = [" $index/all/entries", " $index/all/records", "=-it's $HOME"];
    assert_eq!(Vec::from_iter(words.lines()), options.map(|it| format!("delete app --family{it}")));
}
