//! The real launcher, with a shell script for an executor.

use std::os::unix::fs::PermissionsExt;
use std::sync::mpsc;
use std::time::Duration;

use hence_control::{Launch, Launched, Launcher, Processes};

const SCRIPT: &str = r#"#!/bin/sh
[ "$3" = broken ] && exit 1
echo ready
echo "$@"
head -c 200000 /dev/zero; echo
read order
echo "$order"
"#;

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
        let line = "executor --app app --listen 127.0.0.1:1 --cache 127.0.0.1:2".into();
        assert_eq!(next(&mut launcher), Launched::Printed { id, line });
        assert!(matches!(next(&mut launcher), Launched::Printed { line, .. } if line.len() < 100_000));
        assert!(launcher.cpu(id) > Duration::ZERO);
    }
    launcher.drain(1);
    assert_eq!(next(&mut launcher), Launched::Printed { id: 1, line: "drain".into() });
    assert_eq!(next(&mut launcher), Launched::Exited { id: 1 });
    launcher.kill(2);
    assert_eq!(next(&mut launcher), Launched::Exited { id: 2 });
}
