//! An import's command sends its batches to the stores, which stage them until its record comes.

use hence_causal::Time;
use hence_lattice::Span;
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use crate::import::Position;

/// For each position that a part has reached, the spans in which it has. Elsewhere it is at the start.
pub type Positions = Vec<(Position, Vec<Span>)>;

/// The conversation between one part of an import and one store.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Stage {
    /// Asks for a `Progress`, now and each time that more is synced.
    Ask { id: u64, import: Time, part: u32 },
    /// A store takes this in the spans where it stands at `from`, if it has room. It never answers.
    Piece(Piece),
    Progress {
        /// The id of the `Ask`, unless this was sent unasked.
        answers: Option<u64>,
        /// What the store has taken, some of it only into memory.
        accepted: Positions,
        synced: Positions,
        /// How many bytes of pieces the command may have sent that are not synced.
        window: u64,
        /// Why the store stages nothing just now, for an operator.
        obstacle: Option<String>,
    },
    /// The part's lines in these spans may be another input's. Parts share their runs, so a store that has any there drops
    /// the lines of every part, unless it has prepared them. It never answers.
    Retract { import: Time, part: u32, spans: Vec<Span> },
}

/// What one batch of lines has in some spans.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Piece {
    /// The import's id.
    pub import: Time,
    pub part: u32,
    /// The part's position before this batch, and after it.
    pub from: Position,
    pub to: Position,
    pub spans: Vec<Span>,
    /// The lines in order of their keys, in a checksummed frame.
    pub lines: ByteBuf,
}
