"""The flood model without faults: its answer, its files and its error messages."""

import re
import struct
import subprocess

import pytest
from harness import tool

SMALL = ["--grid", "90x70", "--steps", "400"]


def checksum(job):
    assert job.status == 0
    return re.fullmatch(r"checksum=(\w+) steps=\d+ recoveries=0", job.stdout.splitlines()[-1])[1]


def values(path, variable):
    text = subprocess.check_output(["ncdump", "-v", variable, path], text=True)
    return [float(word) for word in text.split(f" {variable} =")[-1].strip("};\n ").split(",")]


def make_netcdf(path, declarations, data, side=2):
    text = f"netcdf coast {{ dimensions: lat = {side}; lon = {side}; variables: {declarations} data: {data} }}"
    subprocess.run(["ncgen", "-o", path], input=text, text=True, check=True)
    return path


def test_the_checksum_does_not_depend_on_how_the_work_is_divided(run):
    layouts = [(1, 1, []), (5, 2, ["--tile", 7]), (12, 4, ["--halo-bytes", 90000]), (3, 3, ["--tile", 128])]
    sums = {
        checksum(run(tool("flood"), *SMALL, "--no-output", *options, ranks=ranks, nodes=nodes))
        for ranks, nodes, options in layouts
    }
    assert len(sums) == 1
    assert checksum(run(tool("flood"), *SMALL[:-1], "401", "--no-output", ranks=2)) not in sums


def test_the_files_show_flooded_land(run):
    job = run(tool("flood"), "--grid", "64x48", "--steps", 500, ranks=4, nodes=2)
    checksum(job)
    assert sorted(path.name for path in job.folder.glob("flood*")) == ["flood.nc", "flood.png"]
    assert struct.unpack(">II", (job.folder / "flood.png").read_bytes()[16:24]) == (64, 48)
    points = zip(*(values(job.folder / "flood.nc", name) for name in ("elevation", "peak_depth")))
    land = [peak for elevation, peak in points if elevation > 0]
    assert 0.1 < sum(peak > 0.5 for peak in land) / len(land) < 0.9


def test_bathymetry_is_unpacked_and_turned_north_up(run, tmp_path):
    coast = make_netcdf(
        tmp_path / "coast.nc",
        "double lat(lat), lon(lon); short elevation(lat, lon); elevation:scale_factor = 0.5;",
        "lat = 30.2, 30.0; lon = -89.2, -89.0; elevation = 8, 12, -20, -40;")
    job = run(tool("flood"), "--grid", "2x2", "--steps", 5, "--tile", 1, "--bathymetry", coast, ranks=2)
    checksum(job)
    assert values(job.folder / "flood.nc", "elevation") == [-10, -20, 4, 6]


@pytest.mark.parametrize("declarations, data, message", [
    ("float depth(lat, lon);", "depth = 1, 2, 3, 4;", "no two-dimensional variable named elevation"),
    ("float z(lat, lon);", "z = 1, 2, 3, 4;", "lacks coordinates for lat"),
    ("double lat(lat), lon(lon); float z(lat, lon);", "lat = 0, 1; lon = 0, 1; z = 1, _, 3, 4;", "missing"),
])
def test_unusable_bathymetry_is_explained(run, tmp_path, declarations, data, message):
    job = run(tool("flood"), "--bathymetry", make_netcdf(tmp_path / "bad.nc", declarations, data), ranks=2)
    assert job.status == 1
    assert message in job.stderr


def test_a_checkpoint_of_another_grid_is_refused(run, tmp_path):
    folder = ["--checkpoint-dir", tmp_path / "saved", "--no-output", "--steps", 100]
    checksum(run(tool("flood"), "--grid", "64x64", *folder, ranks=2))
    job = run(tool("flood"), "--grid", "32x64", *folder, ranks=2)
    assert job.status == 1
    assert "another grid" in job.stderr


def test_a_checkpoint_of_a_coast_that_differs_in_one_corner_is_refused(run, tmp_path):
    def flood(corner):
        coast = make_netcdf(tmp_path / "coast.nc", "double lat(lat), lon(lon); float z(lat, lon);",
                            f"lat = 0, 1, 2, 3; lon = 0, 1, 2, 3; z = -9, -9, -9, {corner}{', -9' * 12};", side=4)
        return run(tool("flood"), "--grid", "8x8", "--steps", 100, "--no-output", "--bathymetry", coast,
                   "--checkpoint-dir", tmp_path / "saved", ranks=2)

    assert checksum(flood(-9)) == checksum(flood(-9))
    assert "another grid or coast" in flood(9).stderr
