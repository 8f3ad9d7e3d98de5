/* Whether a write that `fixed.c` does not trust has changed anything.

   A write may fail, store what was there already, or be undone, as when a package marks an object while it walks it. So the
   thing's state is noted before the write, and compared when the code next waits. That is when another call could have seen it,
   had they shared one top level. The call fails if the two differ. */

/* All that a program can tell about one part of a thing. It holds its values, so no other can take one's address. */
struct State {
    DynBuf values, bytes;
};

struct Doubt {
    struct Doubt *earlier;
    int kind;
    /* It is held, and is unguarded until the doubt is settled. */
    void *thing;
    /* Whose code wrote. */
    JSAtom file;
    bool is_refused;
    /* Only the numbers in its properties must stay, and it remains guarded. */
    bool is_of_numbers;
    struct State before;
};

static void set_guard(int kind, void *thing, bool is_guarded) {
    if (kind == OF_VARIABLE || kind == OF_PROPERTIES)
        IS_GUARDED(thing) = is_guarded;
    else
        IS_INSIDE_GUARDED(thing) = is_guarded;
}

static void put_bytes(DynBuf *list, const void *bytes, size_t size) {
    if (dbuf_put(list, bytes, size))
        abort();
}

static void put_value(struct State *state, JSValueConst value) {
    put_bytes(&state->values, (JSValue[]){js_dup(value)}, sizeof(value));
}

static void put_object(struct State *state, JSObject *object) {
    put_value(state, object ? JS_MKPTR(JS_TAG_OBJECT, object) : JS_NULL);
}

static void describe_properties(JSContext *ctx, JSObject *object, struct State *state) {
    put_object(state, object->shape->proto);
    put_value(state, js_bool(object->extensible));
    /* Every search sets its pattern's first property, `lastIndex`. A package's may stop anywhere. */
    int first = object->class_id == JS_CLASS_REGEXP && object->origin.owner <= INSTANCE;
    /* A check that a callback has made gives its verdict in its own `errors`, as ajv asks. */
    bool is_check = object->origin.is_kept && object->origin.given_to && js_class_has_bytecode(object->class_id);
    for (int index = first; index < object->shape->prop_count; index++) {
        JSShapeProperty *key = &get_shape_prop(object->shape)[index];
        JSProperty *slot = &object->prop[index];
        if (key->atom == JS_ATOM_NULL || (is_check && key->atom == JS_ATOM_errors))
            continue;
        put_value(state, __JS_AtomIsTaggedInt(key->atom) ? js_int32(key->atom) : JS_MKPTR(JS_TAG_SYMBOL, ctx->rt->atom_array[key->atom]));
        put_value(state, js_int32(key->flags));
        if ((key->flags & JS_PROP_TMASK) == JS_PROP_GETSET)
            put_object(state, slot->u.getset.getter), put_object(state, slot->u.getset.setter);
        else if (!(key->flags & JS_PROP_TMASK))
            put_value(state, slot->u.value);
    }
    switch (object->class_id) {
    case JS_CLASS_ARRAY:
    case JS_CLASS_ARGUMENTS:
        for (uint32_t index = 0; object->fast_array && index < object->u.array.count; index++)
            put_value(state, object->u.array.u.values[index]);
        break;
    case JS_CLASS_MAPPED_ARGUMENTS:
        put_value(state, js_uint32(object->u.array.count));
        break;
    case JS_CLASS_REGEXP:
        put_value(state, JS_MKPTR(JS_TAG_STRING, object->u.regexp.pattern));
        put_value(state, JS_MKPTR(JS_TAG_STRING, object->u.regexp.bytecode));
        break;
    case JS_CLASS_DATE:
    case JS_CLASS_ERROR:
        put_value(state, object->u.object_data);
    }
}

/* No other call could ask a weak map for an object that this one has made, unless another than the map's maker keeps that. */
static bool is_private_key(JSObject *map, JSValueConst key) {
    if (!map->u.map_state->is_weak || !JS_IsObject(key) || is_sealed_object(key))
        return false;
    struct Origin origin = JS_VALUE_GET_OBJ(key)->origin;
    return !origin.is_late && (!origin.is_kept || (origin.package && origin.package == map->origin.package));
}

static void describe_inside(JSContext *ctx, JSObject *object, struct State *state) {
    struct list_head *link;
    switch (object->class_id) {
    case JS_CLASS_MAP ... JS_CLASS_WEAKSET:
        list_for_each(link, &object->u.map_state->records) {
            JSMapRecord *record = list_entry(link, JSMapRecord, link);
            if (!record->empty && !is_private_key(object, record->key))
                put_value(state, record->key), put_value(state, record->value);
        }
        break;
    case JS_CLASS_PROMISE:
        put_value(state, js_int32(object->u.promise_data->promise_state));
        break;
    case JS_CLASS_PROXY:
        put_value(state, js_bool(object->u.proxy_data->is_revoked));
        break;
    default:
        put_bytes(&state->bytes, object->u.opaque, js_malloc_usable_size_rt(ctx->rt, object->u.opaque));
    }
}

/* Like a copy, it cannot fail for want of memory. */
static struct State describe(JSContext *ctx, int kind, void *thing) {
    struct State state;
    js_dbuf_init(ctx, &state.values), js_dbuf_init(ctx, &state.bytes);
    JSObject *object = thing;
    copying++;
    if (kind == OF_VARIABLE)
        put_value(&state, *((JSVarRef *)thing)->pvalue);
    else if (kind == OF_PROPERTIES)
        finish_object(ctx, object), describe_properties(ctx, object, &state);
    else if (kind == OF_INSIDE)
        describe_inside(ctx, object, &state);
    else
        put_bytes(&state.bytes, object->u.array_buffer->data, object->u.array_buffer->byte_length);
    copying--;
    return state;
}

static void free_state(JSContext *ctx, struct State *state) {
    for (size_t at = 0; at < state->values.size; at += sizeof(JSValue))
        JS_FreeValue(ctx, *(JSValue *)(state->values.buf + at));
    dbuf_free(&state->values), dbuf_free(&state->bytes);
}

struct NumberAt {
    JSAtom key;
    JSValue number;
};

static bool has_other_numbers(JSContext *ctx, JSObject *object, DynBuf *before) {
    for (struct NumberAt *it = (void *)before->buf; (uint8_t *)it < before->buf + before->size; it++) {
        JSProperty *slot;
        JSShapeProperty *key = find_own_property(&slot, object, it->key);
        if (key && !(key->flags & JS_PROP_TMASK) && JS_IsNumber(slot->u.value) && !JS_IsSameValue(ctx, slot->u.value, it->number))
            return true;
    }
    return false;
}

static bool has_changed(JSContext *ctx, struct Doubt *doubt) {
    if (doubt->is_of_numbers)
        return has_other_numbers(ctx, doubt->thing, &doubt->before.bytes);
    struct State *before = &doubt->before, now = describe(ctx, doubt->kind, doubt->thing);
    bool is_same = now.values.size == before->values.size && now.bytes.size == before->bytes.size &&
                   (!now.bytes.size || !memcmp(now.bytes.buf, before->bytes.buf, now.bytes.size));
    for (size_t at = 0; is_same && at < now.values.size; at += sizeof(JSValue)) {
        JSValue old = *(JSValue *)(before->values.buf + at), new = *(JSValue *)(now.values.buf + at);
        is_same = JS_IsUninitialized(old) ? JS_IsUninitialized(new) : JS_IsSameValue(ctx, old, new);
    }
    free_state(ctx, &now);
    return !is_same;
}

/* A loop over a pattern's matches may wait between them, and a weak map may take a key of the call's at every turn. */
static bool is_judged_at_end(int kind, JSObject *thing) {
    return (kind == OF_PROPERTIES && thing->class_id == JS_CLASS_REGEXP) ||
           (kind == OF_INSIDE && (thing->class_id == JS_CLASS_WEAKMAP || thing->class_id == JS_CLASS_WEAKSET));
}

/* `is_refused` makes it count as a change even if it is undone. */
static void raise_doubt(JSContext *ctx, int kind, void *thing, JSAtom file, bool is_refused) {
    struct Draft *draft = &ctx->rt->extras.draft;
    struct Doubt **latest = is_judged_at_end(kind, thing) ? &draft->lasting_doubts : &draft->doubts;
    struct Doubt doubt = {*latest, kind, thing, JS_DupAtom(ctx, file), is_refused, false, describe(ctx, kind, thing)};
    *latest = copy_of(&doubt, sizeof(doubt), sizeof(doubt));
    JS_REF_COUNT(thing)++;
    set_guard(kind, thing, false);
}

/* For an object that a package may fill in, but not count in. An array's length is such a number. */
static void doubt_numbers(JSContext *ctx, JSObject *object, JSAtom file) {
    struct Doubt **latest = &ctx->rt->extras.draft.lasting_doubts;
    for (struct Doubt *doubt = *latest; doubt; doubt = doubt->earlier) {
        if (doubt->thing == object && doubt->is_of_numbers)
            return;
    }
    struct Doubt doubt = {*latest, OF_PROPERTIES, object, JS_DupAtom(ctx, file), .is_of_numbers = true};
    js_dbuf_init(ctx, &doubt.before.values), js_dbuf_init(ctx, &doubt.before.bytes);
    copying++;
    for (int index = 0; index < object->shape->prop_count; index++) {
        JSShapeProperty *key = &get_shape_prop(object->shape)[index];
        if (key->atom != JS_ATOM_NULL && !(key->flags & JS_PROP_TMASK) && JS_IsNumber(object->prop[index].u.value))
            put_bytes(&doubt.before.bytes, &(struct NumberAt){key->atom, object->prop[index].u.value}, sizeof(struct NumberAt));
    }
    copying--;
    *latest = copy_of(&doubt, sizeof(doubt), sizeof(doubt));
    JS_REF_COUNT(object)++;
}

static void release_thing(JSContext *ctx, void *thing) {
    if (JS_GC_TYPE(thing) == JS_GC_OBJ_TYPE_VAR_REF)
        free_var_ref(ctx->rt, thing);
    else
        JS_FreeValue(ctx, JS_MKPTR(JS_TAG_OBJECT, thing));
}

static void free_doubts(JSContext *ctx, struct Doubt *latest) {
    for (struct Doubt *doubt; (doubt = latest); js_free(ctx, doubt)) {
        latest = doubt->earlier;
        free_state(ctx, &doubt->before);
        JS_FreeAtom(ctx, doubt->file);
        release_thing(ctx, doubt->thing);
    }
}

/* What has changed stays unguarded, as the call fails anyway. */
static no_inline void settle_doubts(JSContext *ctx, struct Doubt **latest) {
    struct Doubt *all = *latest, *first_change = NULL;
    *latest = NULL;
    for (struct Doubt *doubt = all; doubt; doubt = doubt->earlier) {
        if (doubt->is_refused || has_changed(ctx, doubt))
            first_change = doubt;
        else if (!doubt->is_of_numbers)
            set_guard(doubt->kind, doubt->thing, true);
    }
    struct Refused *refused = &ctx->rt->extras.refused;
    if (first_change && !refused->file) {
        JSAtom variable = variable_leading_to(ctx, first_change->thing);
        *refused = (struct Refused){JS_DupAtom(ctx, first_change->file), JS_DupAtom(ctx, variable), ORIGIN(first_change->thing).owner};
    }
    free_doubts(ctx, all);
}

/* Code that waits goes on in a job, whether or not its answer was at hand. A load's jobs may run in the middle of a `require`. */
int REPLACES(JS_ExecutePendingJob)(JSRuntime *rt, JSContext **ctx) {
    if (unlikely(rt->extras.draft.doubts) && !rt->extras.draft.is_loading)
        settle_doubts(drafting, &rt->extras.draft.doubts);
    return stock_JS_ExecutePendingJob(rt, ctx);
}

void hence_judge_end(JSContext *ctx) {
    struct Draft *draft = &ctx->rt->extras.draft;
    if (unlikely(draft->doubts || draft->lasting_doubts))
        settle_doubts(ctx, &draft->doubts), settle_doubts(ctx, &draft->lasting_doubts);
}

/* The first change that was refused since this was last asked. Its variable may be unknown. */
void *hence_take_refused_change(JSRuntime *rt) {
    struct Refused refused = rt->extras.refused;
    if (likely(!refused.file))
        return NULL;
    static _Thread_local struct {
        char file[1024], variable[1024];
        enum Owner owner;
    } named;
    named.owner = refused.owner;
    char buffer[1024];
    snprintf(named.file, sizeof(named.file), "%s", JS_AtomGetStrRT(rt, buffer, sizeof(buffer), refused.file));
    snprintf(named.variable, sizeof(named.variable), "%s", JS_AtomGetStrRT(rt, buffer, sizeof(buffer), refused.variable ?: JS_ATOM_empty_string));
    JS_FreeAtomRT(rt, refused.file), JS_FreeAtomRT(rt, refused.variable);
    rt->extras.refused.file = JS_ATOM_NULL;
    return &named;
}
