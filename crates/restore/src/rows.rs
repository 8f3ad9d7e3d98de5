//! From a backup's images and log to the rows at a cut.

use hence_backup::Plan;
use hence_backup::format::{Contents, Image};
use hence_store::rebuild::{Fault, ImageRows, Rebuild};

use crate::{Error, Result};

/// Gives `rebuild` all the rows that `plan` is for. With more than one of `threads`, it reads so many images at once.
pub fn rebuild_rows(plan: &Plan, rebuild: &mut Rebuild, threads: usize) -> Result<()> {
    for images in plan.images.chunks(threads) {
        let read = |image| read_image(plan, image, rebuild);
        let read: Result<Vec<_>> = match images {
            [only] => read(only).map(|rows| vec![rows]),
            _ => std::thread::scope(|scope| {
                let threads = Vec::from_iter(images.iter().map(|image| scope.spawn(move || read(image))));
                threads.into_iter().map(|thread| thread.join().expect("a panic ends the process")).collect()
            }),
        };
        for (image, (rows, contents)) in images.iter().zip(read?) {
            rebuild.add_image(rows, image.snapshot, &contents.imports);
        }
    }
    let imaged = rebuild.whole().clone();
    let oldest = plan.images.iter().map(|image| image.snapshot).min().unwrap_or(plan.cut);
    for record in plan.records(oldest) {
        rebuild.add_record(&*record?)?;
    }
    rebuild.fold()?;
    if *rebuild.whole() == imaged { Ok(()) } else { Err(Error::Unreplayable) }
}

fn read_image(plan: &Plan, image: &Image, rebuild: &Rebuild) -> Result<(ImageRows, Contents)> {
    let blame = |fault| match fault {
        Fault::Malformed => Error::UnreadableImage(image.contents.name.clone()),
        fault => Error::Scratch(fault),
    };
    let contents = plan.contents(image)?;
    let mut writer = rebuild.image_writer(image.span.into(), contents.store_format).map_err(blame)?;
    for frame in plan.frames(&contents) {
        writer.add(frame?).map_err(blame)?;
    }
    Ok((writer.finish()?, contents))
}
