# A truncated video stopped the job

**Found by** a model that followed a lead. It gave prefixes of ten media formats to PyAV, the FFmpeg program and soundfile.
Of 569 failures, 28 counted as environment errors: Matroska and WebM files that end inside their header.

**Cause.** FFmpeg reports that as EIO.

**Fix.** That error makes the row bad if FFmpeg reports a premature end of its standard input, or PyAV read a file object without a name. For a path, it equals a disk's fault and still raises.

**Test:** `test_ffmpeg_reports_truncated_media_as_an_io_error` in `tests/transform/test_service_errors.py` repeats the recorded errors.
