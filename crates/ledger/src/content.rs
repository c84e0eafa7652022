//! Bytes of any size, on their way into a store and out of it.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use bytes::Bytes;
use futures_util::stream::{self, BoxStream};
use futures_util::{StreamExt, TryStreamExt};

use crate::{Error, Hash, Result, blocking, read_stored};

const PIECE_BYTES: u64 = 1 << 20;

pub type ByteStream = BoxStream<'static, Result<Bytes>>;

/// Bytes with their hash. It is cheap to clone, and can be read any number of times.
#[derive(Clone, Debug)]
pub struct Content {
    pub hash: Hash,
    pub bytes: u64,
    place: Place,
}

#[derive(Clone, Debug)]
enum Place {
    Memory(Bytes),
    File(Arc<File>),
}

impl Content {
    pub fn of_bytes(bytes: impl Into<Bytes>) -> Self {
        let bytes = bytes.into();
        Self { hash: Hash::of(&bytes), bytes: bytes.len() as u64, place: Place::Memory(bytes) }
    }

    /// Reads all of `file` for its hash, and so blocks. Nobody may write to it afterwards.
    pub fn of_file(mut file: File) -> std::io::Result<Self> {
        std::io::Seek::rewind(&mut file)?;
        let (hash, bytes) = (Hash::of_stream(&file)?, file.metadata()?.len());
        Ok(Self { hash, bytes, place: Place::File(file.into()) })
    }

    /// Writes `stream` into `file`, which is empty. Fails unless it has that `hash`.
    pub async fn receive(stream: ByteStream, hash: Hash, file: File, name: &str) -> Result<Self> {
        let (mut stream, file, mut bytes) = (checked(stream, hash, name), Arc::new(file), 0);
        while let Some(piece) = stream.try_next().await? {
            let (file, offset) = (file.clone(), bytes);
            bytes += piece.len() as u64;
            let written = blocking(move || file.write_all_at(&piece, offset)).await;
            written.map_err(Error::io(format_args!("keep a copy of {name}")))?;
        }
        Ok(Self { hash, bytes, place: Place::File(file) })
    }

    /// Blocks.
    pub fn write_to(&self, out: &mut impl std::io::Write) -> std::io::Result<()> {
        match &self.place {
            Place::Memory(bytes) => out.write_all(bytes),
            Place::File(file) => (0..self.bytes)
                .step_by(PIECE_BYTES as usize)
                .try_for_each(|offset| out.write_all(&read_piece(file, offset, self.bytes)?)),
        }
    }

    pub fn stream(&self) -> ByteStream {
        match self.place.clone() {
            Place::Memory(bytes) => stream::iter([Ok(bytes)]).boxed(),
            Place::File(file) => Self::stream_file(file, 0..self.bytes, &self.hash.to_string()),
        }
    }

    /// That range of the stored file `name`, which must be so long.
    pub fn stream_file(file: Arc<File>, range: std::ops::Range<u64>, name: &str) -> ByteStream {
        let (end, name) = (range.end, Arc::<str>::from(name));
        let read = move |offset: u64| {
            let (file, name) = (file.clone(), name.clone());
            blocking(move || read_stored(&name, || read_piece(&file, offset, end)))
        };
        stream::iter(range.step_by(PIECE_BYTES as usize)).then(read).boxed()
    }
}

fn read_piece(file: &File, offset: u64, end: u64) -> std::io::Result<Bytes> {
    let mut piece = vec![0; PIECE_BYTES.min(end - offset) as usize];
    file.read_exact_at(&mut piece, offset).map(|()| piece.into())
}

/// The same bytes, followed by [`Error::Damaged`] unless they have that `hash`. So nothing in them may
/// be believed until the stream has ended.
pub fn checked(stream: ByteStream, hash: Hash, name: &str) -> ByteStream {
    let start = (stream, blake3::Hasher::new(), name.to_owned());
    let next = move |(mut stream, mut hasher, name): (ByteStream, blake3::Hasher, String)| async move {
        match stream.try_next().await? {
            Some(piece) => {
                hasher.update(&piece);
                Ok(Some((piece, (stream, hasher, name))))
            }
            None if Hash::from(hasher.finalize()) == hash => Ok(None),
            None => Err(Error::Damaged(name)),
        }
    };
    stream::try_unfold(start, next).boxed()
}

/// All of `stream`, in memory. More than `limit_bytes` counts as damage to `name`.
pub async fn collect(mut stream: ByteStream, limit_bytes: u64, name: &str) -> Result<Vec<u8>> {
    let mut all = Vec::new();
    while let Some(piece) = stream.try_next().await? {
        if (all.len() + piece.len()) as u64 > limit_bytes {
            return Err(Error::Damaged(name.into()));
        }
        all.extend_from_slice(&piece);
    }
    Ok(all)
}
