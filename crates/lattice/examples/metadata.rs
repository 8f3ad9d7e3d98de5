//! Prints the encoded bytes of causal metadata as writers come and go, for Hence and for per-key
//! vector clocks in the same encoding: `cargo run -p hence-lattice --example metadata`.

use hence_causal::{Signer, Stamp, Time, View};
use hence_lattice::{Count, Json, Kind, Op, Origin, Value};

const NOW: u64 = 1_800_000_000_000_000;

fn size(value: &impl serde::Serialize) -> usize {
    postcard::to_stdvec(value).expect("it serializes").len()
}

fn main() {
    let text = Json::from("x".repeat(200).as_str());
    println!("writers  register  counter  set member  token | with a clock  and 10 dependencies");
    for writers in [1, 10, 300, 3000, 10_000] {
        let mut values = [Kind::Register, Kind::Counter, Kind::Set].map(Value::empty);
        let ops = [Op::Assign(Some(text.clone())), Op::Add(Count(1_000_000_000)), Op::Insert("m".into())];
        let mut token = String::new();
        for writer in 0..writers {
            // One a millisecond, each on a snapshot that has the one before.
            let view = View::at(Time(NOW + writer * 1000));
            let origin = Origin::new(Stamp::new(Time(NOW + writer * 1000 + 500), 0), view);
            values.iter_mut().zip(&ops).for_each(|(value, op)| value.apply(op, &origin));
            token.clear();
            Signer::new(&[0; 32]).sign(&origin.token(), &mut token);
        }
        // As small as a clock can be: a four-byte writer and a one-byte count.
        let clock = vec![([0u8; 4], 1u8); writers as usize];
        let [register, counter, set] = values.each_ref().map(size);
        let (plain, dependent) =
            (size(&(&text, &clock)), size(&(&text, &clock, vec![([0u8; 16], &clock); 10])));
        println!(
            "{writers:7} {register:9} {counter:8} {set:11} {:6} | {plain:12} {dependent:20}",
            token.len()
        );
    }
}
