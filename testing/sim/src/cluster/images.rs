//! Images of whole computers, and a registry that goes back in time or splits in two, as an etcd with no gate can.

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex};

use hence_registry::{Memory, Registry, Request, Response};
use hence_wire::Moment;
use hence_wire::message::publish::Progress;

use super::{Cluster, Disks, DisksImage};

/// Every disk of one computer, at one moment.
#[derive(Clone)]
pub struct Image {
    pub computer: usize,
    /// For each of its nodes, the controller's disk and those of storage.
    nodes: Vec<(Memory, Progress, Option<DisksImage>)>,
    /// What a member of the registry on that computer would have held.
    pub registry: Memory,
}

impl Cluster {
    pub fn image(&self, computer: usize) -> Image {
        let nodes = self.nodes.iter().filter(|node| node.computer == computer);
        let nodes = nodes.map(|node| {
            (
                node.controllers_disk.snapshot(),
                node.kept_ends.borrow().clone(),
                node.disks.as_ref().map(Disks::image),
            )
        });
        Image { computer, nodes: nodes.collect(), registry: self.registry.snapshot() }
    }

    /// An image of every computer.
    pub fn images(&self) -> Vec<Image> {
        let computers = BTreeSet::from_iter(self.nodes.iter().map(|node| node.computer));
        computers.into_iter().map(|computer| self.image(computer)).collect()
    }

    /// Leaves the computer without power.
    pub fn return_to(&mut self, image: Image) {
        for (node, (controllers, ends, storage)) in
            self.nodes_on(&[image.computer]).into_iter().zip(image.nodes)
        {
            self.cut_power(node);
            self.nodes[node].controllers_disk.restore(&controllers);
            self.nodes[node].kept_ends.replace(ends);
            self.nodes[node].disks.iter().zip(storage).for_each(|(disks, image)| disks.restore(image));
        }
    }

    pub fn registry_snapshot(&self) -> Memory {
        self.registry.snapshot()
    }

    pub fn take_registry_back(&mut self, snapshot: &Memory) {
        self.registry_has_gone_back = true;
        self.registry.restore(snapshot);
    }

    /// Gives these computers a registry of their own, which begins as `snapshot`. All others reach the usual one.
    pub fn fork_registry(&mut self, computers: &[usize], snapshot: &Memory) {
        self.registry_has_gone_back = true;
        let fork = snapshot.snapshot();
        for node in &self.nodes {
            node.registry_fork.set(computers.contains(&node.computer).then(|| fork.clone()));
        }
    }

    /// Leaves one registry, which holds what the fork did if that `wins`.
    pub fn end_registry_fork(&mut self, wins: bool) {
        for node in &self.nodes {
            node.registry_fork.set(None).filter(|_| wins).inspect(|fork| self.registry.restore(fork));
        }
    }
}

/// The registry that one controller reaches in place of the usual one, if any.
#[derive(Clone, Default)]
pub struct Fork(Arc<Mutex<Option<Memory>>>);

impl Fork {
    pub fn or(&self, usual: &Memory) -> Box<dyn Registry> {
        Box::new(Client { fork: self.clone(), usual: usual.clone(), requests: Vec::new() })
    }

    fn set(&self, fork: Option<Memory>) -> Option<Memory> {
        std::mem::replace(&mut self.0.lock().expect("nothing panics while holding it"), fork)
    }
}

struct Client {
    fork: Fork,
    usual: Memory,
    /// A connection for each that has yet to be answered, the oldest first.
    requests: Vec<Box<dyn Registry>>,
}

impl Registry for Client {
    fn submit(&mut self, request: Request, now: Moment) {
        let fork = self.fork.0.lock().expect("nothing panics while holding it");
        let mut connection = fork.as_ref().unwrap_or(&self.usual).client();
        connection.submit(request, now);
        self.requests.push(connection);
    }

    fn next(&mut self, now: Moment) -> Option<Response> {
        self.requests.first_mut()?.next(now).inspect(|_| drop(self.requests.remove(0)))
    }

    fn due(&self) -> Moment {
        self.requests.first().map_or(Moment::NEVER, |request| request.due())
    }
}
