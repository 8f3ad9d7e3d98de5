//! The real launcher, with a shell script for an executor.

#![allow(clippy::disallowed_methods)]

use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;
use std::process::Command;
use std::sync::mpsc;
use std::time::Duration;

use hence_control::{Launch, Launched, Launcher, Processes};

const SCRIPT: &str = r#"#!/bin/sh
echo $$ >>"${0%/*}/spares"
read app addresses || exit
[ "$app" = broken ] && exit 1
echo ready
echo "$1 $app $addresses"
head -c 200000 /dev/zero; echo
read order
echo "$order"
"#;

fn until<T>(mut find: impl FnMut() -> Option<T>) -> T {
    let pause = |_| {
        std::thread::sleep(Duration::from_millis(10));
        find()
    };
    (0..6000).find_map(pause).expect("a minute has passed")
}

#[test]
fn children_are_started_heard_drained_and_killed() {
    let folder = tempfile::tempdir().unwrap();
    let program = folder.path().join("hence");
    std::fs::write(&program, SCRIPT).unwrap();
    std::fs::set_permissions(&program, PermissionsExt::from_mode(0o700)).unwrap();
    let (wake, woken) = mpsc::channel();
    let mut launcher =
        Processes::spawn(program, Box::new(|_, _| Ok(Box::new(()))), move || wake.send(()).unwrap_or(()))
            .unwrap();
    let next = |launcher: &mut Processes| {
        woken.recv_timeout(Duration::from_secs(60)).unwrap();
        launcher.next().unwrap()
    };
    let launch = |app: &str| {
        let at = |port| ([127, 0, 0, 1], port).into();
        Launch { app: app.into(), listen: at(1), cache_server: at(2) }
    };

    launcher.start(0, launch("broken"));
    assert_eq!(next(&mut launcher), Launched::Exited { id: 0 });
    for id in [1, 2] {
        launcher.start(id, launch("app"));
        assert!(matches!(next(&mut launcher), Launched::Ready { .. }));
        let line = "spare app 127.0.0.1:1 127.0.0.1:2".into();
        assert_eq!(next(&mut launcher), Launched::Printed { id, line });
        assert!(matches!(next(&mut launcher), Launched::Printed { line, .. } if line.len() < 100_000));
        assert!(launcher.cpu(id) > Duration::ZERO);
    }
    launcher.drain(1);
    assert_eq!(next(&mut launcher), Launched::Printed { id: 1, line: "drain".into() });
    assert_eq!(next(&mut launcher), Launched::Exited { id: 1 });
    launcher.kill(2);
    assert_eq!(next(&mut launcher), Launched::Exited { id: 2 });

    // The spare that waits is used, unless it has died or been stopped.
    let read = |path: PathBuf| std::fs::read_to_string(path).unwrap_or_default();
    let state_of = |pid: &str| read(format!("/proc/{pid}/stat").into()).rsplit(") ").next()?.chars().next();
    for (id, signal, state) in [(3, "-CONT", 'S'), (4, "-KILL", 'Z'), (5, "-STOP", 'T')] {
        let spare = until(|| {
            read(folder.path().join("spares"))
                .lines()
                .last()
                .filter(|it| state_of(it) == Some('S'))
                .map(String::from)
        });
        Command::new("sh").args(["-c", &format!("kill {signal} {spare}")]).status().unwrap();
        until(|| state_of(&spare).filter(|&it| it == state));
        launcher.start(id, launch("app"));
        let Launched::Ready { pid, .. } = next(&mut launcher) else { panic!("it did not start") };
        assert_eq!(pid.to_string() == spare, state == 'S');
        launcher.kill(id);
        while next(&mut launcher) != (Launched::Exited { id }) {}
    }
}
