/* `RegExp.$1` and its like, which Node and every browser have.

   A match only notes its pattern, its text and where the search began, in the call's draft. It is made again if it is asked for. */

static void note_match(JSContext *ctx, JSString *pattern, JSString *input, uint32_t from) {
    struct LastMatch *last = &ctx->rt->extras.draft.last_match;
    JS_REF_COUNT(pattern)++;
    JS_REF_COUNT(input)++;
    free_match(ctx, last);
    *last = (struct LastMatch){pattern, input, from};
}

/* The parts of a match. Those from 0 to 9 are its groups. */
enum { MATCH_INPUT = 10, MATCH_LAST_GROUP, MATCH_BEFORE, MATCH_AFTER };

static JSValue part_of_match(JSContext *ctx, JSValueConst receiver, int part) {
    struct LastMatch last = ctx->rt->extras.draft.last_match;
    if (!last.input)
        return JS_AtomToString(ctx, JS_ATOM_empty_string);
    uint8_t *code = str8(last.pattern), *text = str8(last.input);
    uint8_t **groups = js_malloc(ctx, sizeof(*groups) * lre_get_alloc_count(code));
    if (!groups)
        return JS_EXCEPTION;
    int shift = last.input->is_wide_char, count = lre_get_capture_count(code);
    int status = lre_exec(groups, code, text, last.from, last.input->len, shift, ctx);
    if (status != 1) {
        js_free(ctx, groups);
        if (status != LRE_RET_TIMEOUT)
            return JS_ThrowOutOfMemory(ctx);
        JS_ThrowInterrupted(ctx);
        return JS_EXCEPTION;
    }
    uint8_t *start = text, *end = text + ((size_t)last.input->len << shift);
    if (part == MATCH_BEFORE) {
        end = groups[0];
    } else if (part == MATCH_AFTER) {
        start = groups[1];
    } else if (part != MATCH_INPUT) {
        int group = part == MATCH_LAST_GROUP ? max_int(count - 1, 1) : part;
        bool has_matched = group < count && groups[2 * group] && groups[2 * group + 1];
        start = has_matched ? groups[2 * group] : text;
        end = has_matched ? groups[2 * group + 1] : text;
    }
    js_free(ctx, groups);
    return js_sub_string(ctx, last.input, (start - text) >> shift, (end - text) >> shift);
}

static JSValue ignore_assignment(JSContext *ctx, JSValueConst receiver, JSValueConst value, int part) {
    return JS_UNDEFINED;
}

#define MATCH_PART(name, part) JS_CGETSET_MAGIC_DEF(name, part_of_match, ignore_assignment, part)

static const JSCFunctionListEntry match_parts[] = {
    MATCH_PART("$1", 1), MATCH_PART("$2", 2), MATCH_PART("$3", 3), MATCH_PART("$4", 4), MATCH_PART("$5", 5),
    MATCH_PART("$6", 6), MATCH_PART("$7", 7), MATCH_PART("$8", 8), MATCH_PART("$9", 9),
    MATCH_PART("$&", 0), MATCH_PART("lastMatch", 0),
    MATCH_PART("$_", MATCH_INPUT), MATCH_PART("input", MATCH_INPUT),
    MATCH_PART("$+", MATCH_LAST_GROUP), MATCH_PART("lastParen", MATCH_LAST_GROUP),
    MATCH_PART("$`", MATCH_BEFORE), MATCH_PART("leftContext", MATCH_BEFORE),
    MATCH_PART("$'", MATCH_AFTER), MATCH_PART("rightContext", MATCH_AFTER),
};

static int add_match_parts(JSContext *ctx, JSValueConst constructor) {
    return JS_SetPropertyFunctionList(ctx, constructor, match_parts, countof(match_parts));
}
