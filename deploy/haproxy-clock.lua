-- Gives haproxy.cfg this machine's monotonic clock, as `lua.uptime`. HAProxy's own fetches show only the wall clock.
-- Linux answers a read of this file from memory, so it does not block.
local file = assert(io.open("/proc/uptime"))
file:setvbuf("no")

-- In microseconds, rounded down to a hundredth of a second.
core.register_fetches("uptime", function()
    file:seek("set")
    local seconds, hundredths = file:read(32):match("^(%d+)%.(%d%d)")
    return seconds .. hundredths .. "0000"
end)
