//! One contract for both real backends. The etcd tests start Debian's `etcd-server`.
#![allow(clippy::disallowed_methods)]

use std::collections::BTreeSet;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::sync::LazyLock;
use std::sync::atomic::{AtomicU16, Ordering};
use std::time::{Duration, Instant};

use hence_causal::Time;
use hence_lattice::{Place, Span};
use hence_ports::Ports;
use hence_registry::{Backend, EtcdConfig, Location, Members, Tls, document, open};
use hence_wire::map::{
    App, Branch, CodeId, End, Epoch, MAX_LEDGERS, MAX_NODES_AND_APPS_BYTES, MAX_RANGES, Map, Member, Move,
    Node, Range, Role, Scale,
};
use hence_wire::message::invoke::Bundle;

fn first_map() -> Map {
    Map::new([0; 32], Default::default())
}

/// Counts one for `writer` in the map's secret.
fn count(backend: &dyn Backend, writer: usize) {
    loop {
        let mut map = backend.read().unwrap().unwrap();
        (map.version, map.secret[writer]) = (map.version + 1, map.secret[writer] + 1);
        if backend.swap(&map).unwrap() {
            return;
        }
    }
}

fn keeps_the_contract(location: &Location) {
    let backend = open(location).unwrap();
    assert_eq!(backend.read().unwrap(), None);
    assert!(!backend.swap(&Map { version: 5, ..first_map() }).unwrap());
    assert!(backend.create(&first_map()).unwrap());
    assert!(!backend.create(&Map { secret: [1; 32], ..first_map() }).unwrap());
    assert_eq!(backend.newer_than(1).unwrap(), None);
    assert!(backend.newer_than(2).unwrap_err().to_string().contains("gone back"));

    std::thread::scope(|scope| {
        for writer in 0..3 {
            let backend = open(location).unwrap();
            scope.spawn(move || (0..10).for_each(|_| count(&*backend, writer)));
        }
    });
    let map = backend.read().unwrap().unwrap();
    assert_eq!((map.version, &map.secret[..3]), (31, &[10; 3][..]));

    let large = Bundle::of("é".repeat(1 << 20));
    assert_eq!(backend.code(CodeId(7)).unwrap(), None);
    backend.put_code(CodeId(7), &large).unwrap();
    assert!(backend.code(CodeId(7)).unwrap() == Some(large));
    never_deletes_what_the_map_names(&*backend, map);
}

/// The next version of `map`, in which the only app runs `code`.
fn running(map: &Map, code: CodeId) -> Map {
    let (manifest, earlier, retired, keys) = Default::default();
    let scale = Scale { min: 0, max: 1, idle: Duration::ZERO };
    let app = App {
        code,
        code_bytes: 0,
        manifest,
        earlier,
        retired,
        keys,
        scale,
        auth: None,
        secrets: Default::default(),
        origins: Default::default(),
        hosts: Default::default(),
        jobs_paused: false,
        has_old_expiries: false,
        index_phases: Default::default(),
        crons: Default::default(),
    };
    Map { version: map.version + 1, apps: [("app".into(), app)].into(), ..map.clone() }
}

fn never_deletes_what_the_map_names(backend: &dyn Backend, map: Map) {
    let (id, other) = (CodeId(7), CodeId(8));
    let deployed = running(&map, id);
    backend.put_code(other, &Bundle::of("other")).unwrap();

    // The deletion comes first, and the deploy has to store its code again.
    assert_eq!(backend.collect(&[id].into()).unwrap(), [other].into());
    assert_eq!(backend.code(id).unwrap(), None);
    assert!(!backend.replace(map.version, &deployed, Some(id), None).unwrap());
    backend.put_code(id, &Bundle::of("again")).unwrap();

    // The deploy comes first, and a deletion that was decided before it does nothing.
    assert!(backend.replace(map.version, &deployed, Some(id), None).unwrap());
    assert!(!backend.delete_code(id, map.version).unwrap());
    assert_eq!(backend.collect(&[id, other].into()).unwrap(), BTreeSet::new());
    assert_eq!(backend.stored_code().unwrap(), [id].into());

    std::thread::scope(|scope| {
        let deploys = scope.spawn(|| {
            let (mut map, bundle) = (deployed, Bundle::of("x".repeat(1 << 20)));
            for id in (10..20).map(CodeId) {
                let next = running(&map, id);
                if backend.put_code(id, &bundle).is_ok()
                    && backend.replace(map.version, &next, Some(id), None).unwrap()
                {
                    assert!(backend.code(id).unwrap().is_some_and(|stored| stored == bundle));
                    map = next;
                }
            }
        });
        while !deploys.is_finished() {
            backend.collect(&(10..20).map(CodeId).collect()).unwrap();
        }
    });
}

#[test]
fn a_folder_keeps_the_contract() {
    let folder = tempfile::tempdir().unwrap();
    keeps_the_contract(&Location::File(folder.path().join("registry")));
}

/// `freeze` holds the writer up just after it has found that it is in time.
fn makes_no_edit_late(backend: &dyn Backend, freeze: impl Fn()) {
    assert!(backend.create(&first_map()).unwrap());
    let edited = Map { version: 2, ..first_map() };
    assert!(backend.replace(1, &edited, None, Some(&|| true)).is_err());
    let is_late = || {
        freeze();
        false
    };
    assert!(backend.replace(1, &edited, None, Some(&is_late)).is_err());
    assert_eq!(backend.read().unwrap(), Some(first_map()));
    assert!(backend.replace(1, &edited, None, Some(&|| false)).unwrap());
}

#[test]
fn a_writer_that_froze_with_a_folders_lock_makes_no_edit_on_waking() {
    let folder = tempfile::tempdir().unwrap();
    let backend = open(&Location::File(folder.path().join("registry"))).unwrap();
    makes_no_edit_late(&*backend, || assert!(backend.swap(&Map { version: 2, ..first_map() }).is_err()));
}

/// The holder of the folder's lock stands for all of etcd: it is frozen with the write in hand, past its deadline.
#[test]
fn an_edit_that_the_registry_froze_in_is_made_late_only_if_no_other_has_been() {
    for has_successor in [false, true] {
        let folder = tempfile::tempdir().unwrap();
        let backend = open(&Location::File(folder.path().join("registry"))).unwrap();
        assert!(backend.create(&first_map()).unwrap());
        let [late, later] = [1, 2].map(|mark| Map { version: 2, secret: [mark; 32], ..first_map() });
        let freezes_after_looking = || {
            // The later edit cannot be made while the registry is frozen, but it fences this one.
            assert!(!has_successor || backend.swap(&later).is_err());
            false
        };
        _ = backend.replace(1, &late, None, Some(&freezes_after_looking));
        assert!(!has_successor || backend.swap(&later).unwrap());
        assert_eq!(backend.read().unwrap(), Some(if has_successor { later } else { late }));
    }
}

struct Etcd {
    members: Vec<Child>,
    config: EtcdConfig,
}

fn free_address() -> String {
    static PORTS: LazyLock<Ports> = LazyLock::new(Ports::claim);
    static TAKEN: AtomicU16 = AtomicU16::new(0);
    format!("127.0.0.1:{}", PORTS.first + TAKEN.fetch_add(1, Ordering::Relaxed))
}

impl Etcd {
    fn start(size: usize, folder: &Path, tls: Option<Tls>) -> Etcd {
        let endpoints: Vec<String> = (0..size).map(|_| free_address()).collect();
        let peers: Vec<String> = (0..size).map(|_| format!("http://{}", free_address())).collect();
        let all: Vec<String> = peers.iter().enumerate().map(|(name, url)| format!("{name}={url}")).collect();
        let start = |name: usize| {
            let url = format!("{}://{}", if tls.is_some() { "https" } else { "http" }, endpoints[name]);
            let mut etcd = Command::new("etcd");
            etcd.current_dir(folder).stderr(Stdio::null());
            etcd.args(["--name", &name.to_string(), "--initial-cluster", &all.join(",")]);
            etcd.args(["--listen-client-urls", &url, "--advertise-client-urls", &url]);
            etcd.args(["--listen-peer-urls", &peers[name], "--initial-advertise-peer-urls", &peers[name]]);
            etcd.args(["--quota-backend-bytes", "64000000"]);
            if let Some(Tls { ca, certificate, key }) = &tls {
                etcd.arg("--client-cert-auth").arg("--trusted-ca-file").arg(ca);
                etcd.arg("--cert-file").arg(certificate).arg("--key-file").arg(key);
            }
            etcd.spawn().expect("these tests need etcd: apt install etcd-server")
        };
        let members = (0..size).map(start).collect();
        let etcd = Etcd { members, config: EtcdConfig { endpoints, cluster: "one".into(), tls } };
        etcd.await_quorum();
        etcd
    }

    fn await_quorum(&self) {
        let (backend, began) = (open(&Location::Etcd(self.config.clone())).unwrap(), Instant::now());
        while let Err(error) = backend.read() {
            assert!(began.elapsed() < Duration::from_secs(60), "{error}");
            std::thread::sleep(Duration::from_millis(50));
        }
    }
}

impl Drop for Etcd {
    fn drop(&mut self) {
        self.members.iter_mut().for_each(|member| drop(member.kill().and_then(|()| member.wait())));
    }
}

#[test]
fn etcd_keeps_the_contract_for_two_clusters_and_outlives_a_member() {
    let folder = tempfile::tempdir().unwrap();
    let mut etcd = Etcd::start(3, folder.path(), None);
    keeps_the_contract(&Location::Etcd(etcd.config.clone()));
    etcd.members[0].kill().unwrap();
    etcd.members[0].wait().unwrap();
    etcd.await_quorum();
    keeps_the_contract(&Location::Etcd(EtcdConfig { cluster: "two".into(), ..etcd.config.clone() }));
}

#[test]
fn etcd_refuses_an_edit_whose_writer_froze_before_sending_it() {
    let folder = tempfile::tempdir().unwrap();
    let etcd = Etcd::start(1, folder.path(), None);
    let http: ureq::Agent = ureq::Agent::config_builder().proxy(None).build().into();
    let url = format!("http://{}/v3/lease/leases", etcd.config.endpoints[0]);
    let leases = || http.post(&url).send("{}").unwrap().body_mut().read_to_string().unwrap();
    makes_no_edit_late(&*open(&Location::Etcd(etcd.config.clone())).unwrap(), || {
        while leases().contains("leases") {
            std::thread::sleep(Duration::from_millis(100));
        }
    });
}

#[test]
fn etcd_over_mutual_tls_keeps_the_contract_and_refuses_strangers() {
    let folder = tempfile::tempdir().unwrap();
    let credentials = |name: &str| {
        let issued =
            hence_net::tls::Authority::generate().unwrap().issue(name, &["127.0.0.1".into()]).unwrap();
        let write = |part: &str, pem: &str| {
            let path = folder.path().join(format!("{name}.{part}"));
            std::fs::write(&path, pem).map(|()| path).unwrap()
        };
        Tls {
            ca: write("ca", &issued.authority),
            certificate: write("crt", &issued.certificate),
            key: write("key", &issued.key),
        }
    };
    let own = credentials("own");
    let stranger = Tls { ca: own.ca.clone(), ..credentials("stranger") };
    hence_net::tls::install_provider();
    let etcd = Etcd::start(1, folder.path(), Some(own));
    keeps_the_contract(&Location::Etcd(etcd.config.clone()));
    assert!(
        open(&Location::Etcd(EtcdConfig { tls: Some(stranger), ..etcd.config.clone() }))
            .unwrap()
            .read()
            .is_err()
    );
}

#[test]
fn etcd_sheds_the_history_of_the_map_and_recovers_from_its_alarm() {
    let folder = tempfile::tempdir().unwrap();
    let etcd = Etcd::start(3, folder.path(), None);
    let backend = open(&Location::Etcd(etcd.config.clone())).unwrap();
    let mut map = running(&Map { version: 0, ..first_map() }, CodeId(1));
    map.apps
        .get_mut("app")
        .unwrap()
        .manifest
        .functions
        .insert("f".repeat(1 << 20).into(), Default::default());
    assert!(backend.create(&map).unwrap());
    // A swap may also time out on a busy machine, which is no matter here.
    let mut finds_room = || {
        map.version = backend.read().ok().flatten().map_or(map.version, |stored| stored.version + 1);
        !backend.swap(&map).is_err_and(|error| error.kind() == std::io::ErrorKind::StorageFull)
    };

    assert!((0..200).any(|_| !finds_room()), "without collection, old maps fill it");
    backend.collect(&BTreeSet::new()).unwrap();
    for _ in 0..8 {
        assert!((0..10).all(|_| finds_room()));
        backend.collect(&BTreeSet::new()).unwrap();
    }
}

#[test]
fn history_that_another_controller_has_compacted_is_no_error_though_a_member_is_dead() {
    let folder = tempfile::tempdir().unwrap();
    let mut etcd = Etcd::start(3, folder.path(), None);
    etcd.members[0].kill().unwrap();
    etcd.members[0].wait().unwrap();
    etcd.await_quorum();
    for _ in 0..4 {
        etcd.config.endpoints.rotate_left(1);
        open(&Location::Etcd(etcd.config.clone())).unwrap().free_space().unwrap();
    }
}

/// A map of the largest fleet after years of service: the most ranges, one in four of them moving, and many failovers.
fn largest_map(random: &mut fastrand::Rng) -> Map {
    const STORES: std::ops::Range<u32> = 3000..4000;
    let node = |id: u32| {
        let (serving, storage) =
            ([Role::Gateway, Role::Agent, Role::Cache], [Role::Relay, Role::Ledger, Role::Store]);
        let host = std::net::Ipv4Addr::from_bits(0x7f00_0000 | random.u32(..1 << 24));
        let roles = if STORES.contains(&id) { storage } else { serving };
        let node = Node {
            name: format!("machine-{:08x}", random.u32(..)),
            zone: format!("zone-{}", id % 3),
            dir: "/var/lib/hence".into(),
            roles: roles.into_iter().zip(7700..).map(|(role, port)| (role, (host, port).into())).collect(),
            url: Some(format!("https://{host}:7700")),
            ..Node::default()
        };
        (id, node)
    };
    let nodes = (0..STORES.end).map(node).collect();
    let time =
        |random: &mut fastrand::Rng| Time::ZERO + Duration::from_micros(random.u64(1_800 << 40..1_900 << 40));
    let mut edges = Vec::from_iter((0..=MAX_RANGES).map(|_| random.u64(..)));
    edges.sort_unstable();
    let range = |edges: &[u64]| {
        let span = Span { first: Place(edges[0]), last: Place(edges[1] - 1) };
        let [from, source, third, to] = [(); 4].map(|()| random.u32(STORES));
        let joining = Vec::from_iter((random.u8(..4) == 0).then_some(Move {
            from,
            to,
            source,
            after: 1_000_000,
            is_for_absence: true,
        }));
        Range { joining, handover: time(random), ..Range::new(span, vec![from, source, third]) }
    };
    let ranges = edges.windows(2).map(range).collect();
    let epoch = |_| Epoch {
        number: 1000,
        members: Vec::from_iter((0..3).map(|_| Member {
            node: random.u32(STORES),
            disk: random.u64(..),
            run: random.u64(..),
        })),
        ends: Vec::from_iter((0..8).map(|_| End { last: time(random), reserved: time(random) })),
        branches: Vec::from_iter((0..16).map(|first| Branch { first, run: random.u64(..) })),
        ceilings: Vec::from_iter((0..16).map(|number| (number, time(random)))),
        ..Epoch::default()
    };
    let mut map = Map { nodes, ranges, ledgers: (0..MAX_LEDGERS).map(epoch).collect(), ..first_map() };
    for _ in 0..1100 {
        map.starts.push(random.u64(..));
        for ledger in 0..MAX_LEDGERS {
            let end =
                hence_causal::LedgerEnd { ledger, epoch: 1000, last: time(random), reserved: time(random) };
            map.starts.note_end(end, MAX_LEDGERS.into());
        }
    }
    map
}

fn grow(map: &mut Map, random: &mut fastrand::Rng) {
    map.nodes.get_mut(&0).unwrap().dir.extend((0..20_000).map(|_| random.alphanumeric()));
}

/// Has the nodes take all the room that they and apps may.
fn pad_nodes(map: &mut Map, random: &mut fastrand::Rng) {
    let taken = |map: &Map| document::encode_compressed(&(&map.nodes, &map.apps)).len();
    assert!(taken(map) < MAX_NODES_AND_APPS_BYTES * 2 / 3, "the fleet leaves apps no room: {}", taken(map));
    while taken(map) < MAX_NODES_AND_APPS_BYTES {
        grow(map, random);
    }
}

#[test]
fn etcd_holds_the_largest_map_and_names_the_cause_if_one_is_too_large() {
    let (folder, mut random) = (tempfile::tempdir().unwrap(), fastrand::Rng::with_seed(1));
    let etcd = Etcd::start(1, folder.path(), None);
    let backend = open(&Location::Etcd(etcd.config.clone())).unwrap();
    // A call gives up after 0.7 s, which a busy machine can take.
    let store = |map: &Map| {
        let is_final = |result: &std::io::Result<bool>| {
            !result.as_ref().is_err_and(|error| error.to_string().contains("does not answer"))
        };
        (0..20)
            .map(|_| if map.version == 1 { backend.create(map) } else { backend.swap(map) })
            .find(is_final)
            .expect("etcd answers")
    };
    let mut map = largest_map(&mut random);
    pad_nodes(&mut map, &mut random);
    assert!(store(&map).unwrap());
    assert!((0..20).find_map(|_| backend.read().ok()).flatten().as_ref() == Some(&map));

    map.version += 1;
    (0..40).for_each(|_| grow(&mut map, &mut random));
    let refusal = store(&map).unwrap_err().to_string();
    assert!(refusal.contains("--max-request-bytes"), "{refusal}");
}

#[test]
fn a_member_that_is_down_does_not_hide_why_the_others_add_none() {
    let folder = tempfile::tempdir().unwrap();
    let mut etcd = Etcd::start(3, folder.path(), None);
    etcd.members[0].kill().and_then(|()| etcd.members[0].wait()).unwrap();
    etcd.await_quorum();
    // It is asked last in one of these orders.
    for _ in 0..3 {
        etcd.config.endpoints.rotate_left(1);
        let (members, began) = (Members::new(&etcd.config).unwrap(), Instant::now());
        while !members.replace("http://127.0.0.1:1", "").is_err_and(|error| Members::lacks_some(&error)) {
            assert!(began.elapsed() < Duration::from_secs(60), "it never says that a member is missing");
            std::thread::sleep(Duration::from_millis(50));
        }
    }
}
