//! The shape of the stores and their clients. It holds nothing yet.
#![allow(clippy::all)]
use wire::message::admin::Status;
use wire::*;
pub struct Store(follow::Uplink);
impl Store {
    pub fn on_disk(i: follow::Identity, _: std::path::PathBuf, _: impl Fn()) -> Store {
        Store(follow::Uplink::new(i, map::Role::Store))
    }
}
impl Machine for Store {
    fn receive(&mut self, f: Peer, m: Message, io: &mut dyn Io) {
        if let Message::Control(c) = m {
            self.0.receive(f, c, io);
        }
    }
    fn lost(&mut self, _: Peer, _: &mut dyn Io) {}
    fn poll(&mut self, io: &mut dyn Io) -> Moment {
        self.0.poll(io, Default::default)
    }
}
macro_rules! m{($n:ident,$o:ty,$($a:ty),*)=>{pub struct $n; impl $n{pub fn new($(_:$a),*)->Self{$n} pub fn outcome(&mut self)->Option<$o>{None}} impl Machine for $n{fn receive(&mut self,_:Peer,_:Message,_:&mut dyn Io){} fn lost(&mut self,_:Peer,_:&mut dyn Io){} fn poll(&mut self,_:&mut dyn Io)->Moment{Moment::NEVER}}}}
pub struct Findings {
    pub ranges: u64,
    pub keys: u64,
    pub problems: Vec<String>,
}
m!(Verify, Findings, Status);
m!(List, Result<Vec<String>, String>, &Status, lattice::Family, usize);
m!(Lookup,Result<lattice::Value,String>,&Status,message::read::Want);
