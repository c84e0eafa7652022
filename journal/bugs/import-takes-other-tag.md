# `import` took an image with another tag, and said nothing

**How it showed.** `image: redis:7.4` got the layout `redis/`, whose one image was tagged `6.2`. A test of an upgrade ran the old version twice.

**Found by** an independent tester of the client tools.

**Cause.** A file that is named after the repository would do if it had only one image, unless that had a whole name. A bare tag was not compared, and nor was a digest.

**Fix.** Such a file is passed over if its image has another tag. If nothing shows the tag, or a digest is asked for, the importer says so.
It also does when a file's name has the tag and its image has another, which an independent tester of the fix found.

**Test.** `compose.rs`: `an_image_never_stands_for_another_version_in_silence`.

**Cost.** An image that was stored under a wrong tag needs `--image`.
